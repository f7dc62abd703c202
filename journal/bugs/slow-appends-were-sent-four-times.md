# Large appends on a slow link sent their rows four times

**Found by.** Independent testing of [the shorter terms](dead-appender-holds-up-others.md), which caused it.

**How it showed.** Such appends took up to three times as long as with a term of 2 s.

**Cause.** Each call began with 0.1 s for 4 MiB, and sent the whole piece again for each term that was too short. Those bytes also slowed the other appends.

**Fix.** A job remembers how long its last write of each size took, and begins with a term that leaves half as much again.

| Gb/s, threads, appends of 3.8 MB by each | with a term of 2 s | before: time, and bytes sent for each appended | after |
|---|---|---|---|
| 0.2, 16, 6 | 5.7 s | 16.9 s, 4.4 | 8.0 s, 1.65 |
| 0.05, 2, 8 | 3.7 s | 11.4 s, 3.9 | 5.4 s, 1.44 |
| 0.2, 4, 10 | 2.4 s | 5.8 s, 2.6 | 2.7 s, 1.18 |

Pieces that began at 64 KiB and grew to fit the term were tried first. They missed almost no term, but took 1.5 to 1.8 times as long as with 2 s, even for one thread. With 16 threads the renewals made 68 swaps for each append, and half as many restarts as appends.

**Test.** `test_a_slow_link_costs_only_the_first_append_its_writes`.

**Cost.** An append that dies on a slow link holds up others for the term that it would have reached anyway.

**Left.** A job's first large appends still find their term by missing it.

**Caused by the fix.** Independent testing found that a pause of the process was taken for a slow link, so the next call claimed 6.4 s. A time beyond the write's own term no longer counts: `test_a_pause_is_not_taken_for_a_slow_link`.
