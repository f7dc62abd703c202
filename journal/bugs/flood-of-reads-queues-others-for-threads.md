# A flood of demand reads queues others' reads for a server's threads

**Found by.** `fairfetch drill flood --case demand` on an idle machine.

**How it showed.** Other tenants' p99 rose by 8 to 80 times, where 0.2.2 gave 1.6.

**Cause.** A throwaway build noted the time at ten points of each probe's read, and each wait for the server's lock. Of 8,100 late reads, 7,719 lost most of their time between the courier's send and the server's scheduler.

1. A courier sent on as a batch what a tenant had beyond eight blocks, but counted only those that it had kept. Each that ended made room for another, so the flooder never left the threads for single reads.
2. The server's five threads for batches claimed no cores, and were woken onto polling threads. They share a lock with the threads for single reads.

**Fix.** Reads that were passed on count too, so a flood stays a batch until it ebbs. A program with over sixteen parcels under way posts to the courier of batches itself.
A server has as many threads for batches as for prefetches. They claim cores while more than a quarter are free, and else keep off the claimed ones. A tenant's turn gathers its reads for one node into one send.

Each row adds to the one above. They are single runs of `--slowdown 2 --length 0.3`, at 12.5 Gb/s on a 32-core EPYC VM that ran nothing else, with the tracing on.

| change | p99 ratio | median, µs (about 80 unloaded) | p99.9, longest, ms | link | cores that the host withheld |
|---|---|---|---|---|---|
| None | 19.1 | 241 | 6.0, 9.2 | 90% | 0.53 |
| Reads that were passed on count | 14.0 | 101 | 5.5, 6.0 | 75% | 0.48 |
| Three threads for batches, which keep off claimed cores | 1.52 | 85 | 0.60, 0.91 | 68% | 0.11 |
| A turn gathers its reads for one node | 1.43 | 89 | 0.38, 0.67 | 72% | 0.10 |
| Programs post to the courier of batches, which leaves cores free | 1.37 | 88 | 0.47, 1.0 | 88% | 0.10 |
| **The server's three claim cores** | 1.18 | 93 | 0.24, 0.68 | 92% | 0.26 |
| Not kept: only two of them, and couriers claim any core | 1.35 | 85 | 0.19, 0.24 | 80% | 0.01 |

**Test.** `CourierTest.AFloodOfSingleReadsStaysABatchUntilItHasEbbed`, `SendOrder.OneTenantsReadsForANodeShareASend` and `OwnCore.ThreadsForBatchesLeaveTheLastCoresFreeAndKeepOffTheOthers`.

**Cost.** A full-rate server has three threads for batches, where it had five. While a tenant floods a node, its other single reads there go as batches too.
