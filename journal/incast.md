# The p99 of an incast's own jobs

**Problem.** In the simulated Tarnwell, 300 jobs cross a barrier and scan one sealed region of 512 blocks. Their pooled
demand p99 was 372 µs with prefetching and 47 without. Without prefetching the incast is 0.2% of their misses. With it,
they miss so seldom elsewhere that the incast reaches the 99th percentile.

Logging every read over 70 µs, in a run of the incast alone, showed 129 of them a job, of about 400 µs each. Each job
promoted each late prefetch. The link then carried only demand, one block for each tenant in turn, so no prefetch got a
turn and every block was late. Prefetching had collapsed into none.

Block 0 can't be helped: 300 copies take 200 µs on two links. So the choice is between many short waits and few long ones.

| simulated, the incast alone, one run each | reads over 70 µs | longest, ms | a job's stall, ms |
|---|---|---|---|
| Promote always | 38,650 | 0.7 | 39 |
| The same, but always ask the backup when both copies are busy | 48,483 | 0.7 | 52 |
| The agent stops promoting at a server whose demand answers waited 100 µs | 10,763 | 8.5 | 35 |
| The server ignores promotions while 16 tenants have demand waiting | 8,804 | 9.5 | 34 |
| While 8 have | 3,381 | 9.9 | 36 |
| While 4 have | 2,216 | 9.7 | 34 |
| **While 8 have, and busy copies are chosen by extent and node** | 3,114 | 9.9 | 32 |

Left in the prefetch queue, a job's run goes out in one turn, and jobs fall out of step and spread over the backups. The
server decides, because only it sees the crowd. Four tenants wait at once by chance too often, so I took eight. Rows 3 to
7 insist after a retry period, since demand that fills a link would otherwise starve the ignored read for 200 ms. The
losers were a few lines behind switches, and were not committed.

**My first version was wrong for other jobs.** It made Tarnwell's ratio 1.16. But at the full count on real processes, the
incast's jobs do nothing else, so over 1% of their reads were long waits, and their ratio was 8 to 9.5. The trial above
had shown it (p99 from 0.4 to 3.4 ms), and I had looked only at the count. Now only a *nudge* may be ignored. A job nudges
once it has fetched 50,000 blocks, when an incast of 500 is under 1% of what it would miss without prefetching, and it
may sit out one crowd for each further 1,000. Any other job promotes as before.

**What this does not do.** The incast takes about as long as it did, and its jobs' slowest reads are slower: 10 ms against
0.7. A job with under about 1,300 misses of its own can still break the promise by itself. Real relief needs more than two
links for a hot extent, such as other servers caching it. That needs new messages, and was not built.

**Since then.** That was built: see [relays.md](relays.md). The nudge remains only for blocks that can't be relayed.

The nudge is now gone altogether. On a writable region, 120 jobs that scan 256 blocks have a p99 of 212 µs with hints and without, and take 41 ms either way,
which is what one link needs. So more of their reads are slow than with the nudge, but no more than without prefetching. Only more links would help.
