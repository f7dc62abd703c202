# Writes share a server's lock with prefetches

**Found by.** Reading the code against the promise that demand goes first. **It is not fixed.**

**How it shows.** If a bulk thread loses its core while it picks prefetches, the server's writes wait for it. So do reads of the rows that they touch, and reads from a relay, which ask another server after 10 ms.
While the holder runs, it gives way within 3 µs and a block.

**Cause.** One scheduler orders writes, rebuilding and prefetches, under the lock of the machine that applies the writes. Fills, sweeps and the check of blocks take that lock too.

**Options.** None was built.

| option | why not |
|---|---|
| A machine for prefetches, as reads have | Rebuilding's share is defined against prefetches in one scheduler. It also needs three more threads, and [a lack of cores](servers-death-breaks-p99.md) is what makes a holder lose its own. |
| The thread for writes makes all picks, and bulk threads only send | Each write then waits behind picks, on a thread that must poll. Picks whose sender is late would pile up, and reach the wire at once, ahead of reads. |
| A second lock for the scheduler alone | A write would still wait for a thread that lost its core in a fill or a sweep. |
| A reader takes the row's old bytes | A write can end on receipts before the primary knows of it, so they may be stale. |
| A way round the lock, as single reads have | A write changes the store, the log and the sharers, which is what the lock is for. |

None would be enough alone: a write also waits for each sharer's agent, whose main thread keeps the tables of prefetched blocks.

**Test.** `ServerThreads.AWriteIsServedWhileAnotherThreadHoldsTheMachinesLock` is expected to fail.
