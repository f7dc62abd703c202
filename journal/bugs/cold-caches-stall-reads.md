# Prefetching into cold caches stalled everybody's reads

**Found by.** `drill path`, traced as in [the link's promises](link-promises-still-broken.md#tracing-real-processes).

**How it showed.** p99 was 2 to 31 times its baseline in some runs, with most slow reads in the first second. With the jobs attached but not prefetching it was 1.03 to 1.23 in three runs, and after a wait of 4 s 1.25 and 1.41.
Figures are from two nodes on 12 cores, at a third of the rate and the full-rate delay, with the machine's other cores busy. The bad runs were those in which the host took 5 ms or more to provide a huge page.

**Cause.** There were two.

1. When a job's landing ring was full, the bulk thread copied the block under the agent's lock. Its page could be cold, or in the middle of a collapse: holds took up to 7 ms. They also kept the demand thread from emptying the ring, so one run had 22,000 such copies.
2. A warmer looks for pollers only between steps, and one step of 32 MiB took up to 270 ms. A poller that woke and claimed its core meanwhile lost 3 to 8 ms at a time.

**Fix.** The bulk thread spins briefly for a cell, unless a bulk thread is the one to empty that ring (b31b6b4). A warmer sizes its steps to 4 ms of its core's time (f1d8ff9).

| | p99 ratio, each run | copies under the lock |
|---|---|---|
| Steps of 32 MiB, three rounds | 29.5, 26.8 | not counted |
| Short steps, one round | 4.19, 24.3, 1.58, 10.6 | 2,000 and 22,000 in the last two |
| And waiting for a cell | 1.22, 1.28 | about 64, and none |

On 32 idle cores at full rate, 0.2.1 gave 6.82, with a p99.9 of 6.9 ms and a longest read of 9.1. This gave 1.31, 0.60 and 2.8 in the next run. That build, and the table's last two rows, also had [a right of way](reads-wait-for-the-agents-prefetch-work.md) that was later reverted, and that fills rings sooner. Without it one run gave 1.57, 0.83 and 1.8.

**Not built.** Holding a job's prefetches until its cache is warm would cost it its share meanwhile. Letting a warmer claim a core would leave a poller without one.

**Tests.** `LandingRingTest.AFullOneIsWaitedForButOnlyOnceIfNobodyEmptiesIt` and `Warmer.KeepsItsStepsShortWhereMemoryIsSlowToCome` cover the rules, which are new, so they were not seen to fail. Their use shows only in timing.

**Cost.** Where memory is slow, a warmer makes up to 16 times as many calls, and 266 MiB took 0.5 to 1.4 s for about 0.6. A miss is still copied under the lock, and so is a block of a job that a bulk thread plans.
