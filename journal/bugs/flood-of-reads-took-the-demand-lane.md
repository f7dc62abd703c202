# A flood of reads took the demand lane beside one prefetch

**Found by.** `drill flood --case demand`.

**How it showed.** p99 was 2.5 to 4.3 times its baseline on the flooder's nodes, and their median up to 5.7 times. [It had been 1.2 to 1.4](../demand-floods.md).

**Cause.** [The fix for a ninth read](ninth-read-queues-behind-prefetches.md) gave a tenant 64 single reads whenever another had asked for any prefetch in 200 ms. The victims' few hints thus put the whole flood on the demand lane.

**Fix** (ac8e46e, c7c7b2f). A tenant loses the higher threshold once its reads beyond eight are 512 ahead of four times the others' prefetches. The bulk lane then carries little but its own reads.
The drill gave 1.22, with a p99.9 of 0.52 ms and a longest read of 2.1, right after 2.54, 0.68 and 0.98 with 0.2.1. That was with the first version's 64. With 512 it gave 1.11, 0.50 and 1.0.

**What failed.** With a lead of 64, a steady reader's backlog after a stall passed for a flood, since a stall stops the prefetches too. In one trace its reads then waited 150 ms for a stalled bulk thread.
That probably explains a run of `drill path --case slow` with a longest read of 230 ms, which was not traced.

**Tests.** `ManyReadsAtOnce.FloodNoDemandLaneBesideATrickleOfPrefetches` had 64 single reads for 8. `NorDoThoseThatKeepComing` and `ButABacklogIsNoFlood` guard the other side.

**Cost.** A tenant with many reads at once follows its neighbours' prefetches again while those are under a fifth of its lane's traffic.
