# Simulating Tarnwell

These runs charged nothing for the daemons' work. [simulated-threads.md](simulated-threads.md) has the later ones.

**Problem.** 150 million fetches and 235 million reads through the production code, in under 15 minutes. At a tenth of the
size, one thread took 287 s for a run and its baseline. The profile was flat: cache misses in predictors, eviction and stores.

## Running it on many cores

No packet arrives within one network delay, so every host can run that far alone. Packets are ordered by arrival, sender
and serial, and each host has its own random numbers, so any number of threads gives the same result. A test checks that.

| how a window ends | a fifth of the size, 20 idle cores: done after 15 s | a tenth, 6 threads, busy machine: done after 20 s |
|---|---|---|
| `std::barrier`, fixed hosts for each thread (0613a05) | 8% | not run |
| Threads yield at a barrier, and steal hosts (25c5ae0) | 33% | 4%, slower than one thread |
| It ends when its hosts have run, whoever ran them (900e62b) | 39% | 29% |

One run each. I blamed imbalance between threads. Timing the windows showed 610 µs each, of which the slowest thread worked
270: the rest was threads waking from the barrier. Huge pages for the heap changed nothing. I did not try a simpler model of
the agent, since both faults below were in details that a model would have left out.

## What broke at each size

**A tenth.** Nothing.

**Full size: the incast.** A probe of the hot server had a p99 of 29.7 ms, three bystanders were at 10×, and the incast's
jobs at 592 µs. Their late prefetches become demand, so the link was full of demand from 300 tenants, and the probe asked
for twice its fair share. The data was sealed and its backups were idle. Agents did spill to a backup, but only with 64
more of their *own* requests at the primary, and in a crowd each has a handful. Now each answer says how long it waited,
and an agent avoids a server for 20 ms after one that waited 100 µs (c2fd8f8). My first try changed nothing, because only
prefetches reported their wait.

| | before | after |
|---|---|---|
| A job's stall, in a run of the incast alone | 207 ms | 35 ms |
| Probe of the hot server, p99 | 29.7 ms | 47 µs |
| The incast's jobs, p99 | 592 µs | 372 µs |
| Tenants, pools and probes over 1.5× | 5 | 1 |

[incast.md](incast.md) has the one that was left.

**A full server.** Its store was one hash table, freed in one go under the server's lock. At 134 million blocks, growing
the table took 174 ms, dropping a shard 180 ms, and deleting a region 9.2 s, against 300 ms for being taken for dead. A
table for each shard and freeing in steps (665b6fd) made those 3.5, 0.6 and 1.1 ms. No scenario had enough data to show it.

**More load.** With half as many jobs again, scans' p99 went from 62 to 84 µs, and with twice as many to 90. That is two
misses, so I looked for a prefetch that is asked for twice, and found none. The incast had grown with the jobs, and 45
blocks take 59 µs on a link. Without it, three times the jobs keep every promise on links that are 85% full.

**Three times the size.** Throughput and lease traffic grew in proportion. The 120 jobs that write one table ran four times
as long as the rest, with a p99 of 1.8 ms. That table had also been shrunk twelvefold, so it may be plain contention, or
the sharer word, which names 19 sessions for each bit at that size. I did not separate the two.

**After the incast's fix.** Twice the jobs at full size, 74 million blocks/s on links 83% full, keep every promise (06a45fd).
The mean does not reach 80 million, which needs links 90% full. Three times the size, at 15% of the length, breaks p99 (ebf91b0):
23 times for the incast's 900 jobs, which have fetched too little to sit out a crowd, and up to 1.7 for the writers. A run at
that size and full length was stopped unfinished after 40 minutes on a busy machine.

**With relays.** [Relays](relays.md) and [serving reads before writes](hot-writes.md) brought three times the size to 1.19, and
Tarnwell to 1.11 (48c2818). Three times the jobs, with the incast, at a quarter of the length, break p99 by 5.95 on full links. Relays
are not the cause: at a fifth of the size and a tenth of the length, columnar p99 is 288 µs without them and 163 with. A rerun of twice
the jobs hit my limit of 400 s at 99%, and gave no result.

**The first failure.** At 6622968 twice the jobs keep every promise, at 76 million blocks/s. At 2.4 times, the mean rises only to 78, p99 holds (1.05), and
shares are 11.4% off. I had expected p99 to go first. The error grows with the load (0.3, 5.1, 11.4%), so my guess is that the jobs leave the smallest rival
only a few dozen blocks a second. I did not check. [late-prefetches.md](late-prefetches.md#full-links) has the cause at three times.
