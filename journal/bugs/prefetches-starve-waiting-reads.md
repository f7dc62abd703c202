# Prefetches starved reads that waited at a server

**Found by.** Independent testing of the link.

**How it showed.** On a link of 0.3 Gb/s, after the server once came 3 ms late, a tenant with eight reads at once on each of three nodes waited up to 7.9 s
while prefetches filled the link: 51 reads a second, against 1,790.

**Cause.** A tenant's reads beyond its first four wait for room for up to eight blocks, so that they share a send. A bulk turn needs room for as little as one,
and a comment wrongly said that waiting demand keeps the pacer above the bulk limit. After a late turn the wire's bucket stays about 14 blocks full, so bulk
traffic took each block's room as it came. Batches and rebuild did the same.

**Fix.** While two or more single reads wait, only the floors of batches (a fifth) and of rebuild (12%) get a turn, and the bulk lane is not due, so its thread doesn't spin.
The watch for crowds asks `bulk_due`, which is the old answer. If the reads leave the wire idle, [a bulk thread sends them](prefetches-passed-reads-in-line.md).

**What failed.** Holding bulk traffic for even one read broke `SchedulerTest.AnIdleLinkDelaysNothing`. One read always fits in the room that bulk traffic leaves.

**Test.** `DemandFirst` in tests/link/demand_first_test.cpp, for each of the three classes. Run before the fix, 4,886 blocks passed 24 reads in each.
With real processes on a busy machine, readers then made 1,793 reads a second against 1,812.

**Cost.** None measured.
On idle cores no reader was stuck in 4 runs of 4, and the longest read of the one in which I noted it took 3.7 ms, of which 3 were the pause.
