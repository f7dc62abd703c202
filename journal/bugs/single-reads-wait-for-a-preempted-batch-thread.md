# Single reads wait for a thread of batches that has lost its core

**Found by.** Tracing `fairfetch drill flood --case demand` on a VM whose host withheld cores.

**How it showed.** After [the first mend](flood-of-reads-queues-others-for-threads.md), p99 still rose 3 to 16 times whenever the host withheld a third of a core or more. A flood of prefetches gave 1.34 with a whole core withheld.

**Cause.** Single reads and batches share one scheduler, and so one lock. Across seven runs, the number of reads that were late on their way to the scheduler rose with the time that their threads had waited for that lock.

**Fix.** A thread for single reads waits 20 µs for the lock. After that it answers them itself, which needs no lock, and books their bytes on the wire that both schedulers share. It stops doing so once a burst is queued on that wire,
and for a read that needs a relay or a newer map. A third scheduler would have avoided the exception, but batches could then no longer ask a witness on the line of single reads. It was not built.

With the core of one batch thread taken for 3 ms in every 15, at 8.3 Gb/s on an idle 32-core VM, one run each:

| | p99 ratio | p99.9, longest, ms | link |
|---|---|---|---|
| Without | 12.4 (control 2.1) | 3.3, 3.4 | 95% |
| With | 1.25 | 0.25, 0.32 | 97% |

With no core taken it changes nothing: 1.25 and 1.30 without, and 1.22 and 1.29 with.

**Test.** `ServerThreads.SingleReadsAreServedWhileAnotherThreadHoldsTheLockOfReads`, which judges no clock.

**Cost.** While the holder is away, single reads go in their order of arrival, and none is sent to a relay.
