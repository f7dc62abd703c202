# What a query pays for the mount

**The problem.** On four cores one round of the columnar program took 4.1 s through the mount, and 1.9 s on local files. With all of the data cached it still took 4.2, so the time was in the mount's requests, and not in the network.
Figures are single runs on cores of their own, on a virtual machine whose other cores were busy. One build's times differ by 10%.

## Counts

Requests from the kernel for two rounds over 65 files, by `strace` of the mount:

| engine | all | lookups | opens, flushes and releases | reads | `getattr` | others |
|---|---|---|---|---|---|---|
| DuckDB | 43,300 | 7,100 | 6,400 | 19,800, half of them of 256 bytes | 9,300 | 700 of `access` |
| Polars | 16,400 | 3,400 | 2,900 | 1,900 on its advice, and 8,200 of one page | | |
| pyarrow | 8,100 | 2,900 | 2,200 | 2,100 | | 870 of advice |

A read of 256 cached bytes took 22 µs with the mount on the reader's core, 38 from a thread that polls on another, and 126 if one has to be woken. The mount's profile is flat: a third is the kernel's copying and waking for replies, and a fifth is switching threads.

## What changed

| change | by itself |
|---|---|
| **Idle threads sleep in one epoll,** which is armed only while nobody polls. Before, the last listener woke a successor for each request that it took. A thread polls only if a yield shows that nobody wants its core. | 4.43 to 4.04 s, and the mount's CPU from 2.2 to 1.9 s. Always polling with one thread took 4.2 s and 2.8. |
| **The job's cache lends room to mapped pages** while pages that were advised are dropped and then faulted in. That was most of Polars' reads of one page. | Not timed. |
| **A folder's next files are opened in one call,** once four have had to be opened in a row. | Not timed. |
| A small file's room grows 33-fold at a time, not twofold, and a publication makes one lookup fewer. | Not timed. |

Refused advice leaves its pages in the kernel's cache, empty. They were not counted as local bytes, and now are.

## What stays, and why

| request | how it could go | why it stays |
|---|---|---|
| Lookups | Let the kernel keep names, and have the agent outdate them all with `FUSE_NOTIFY_INC_EPOCH` before it confirms a change. That takes no lock, so a paused mount would delay nobody. | Keeping names for a second, as a bound, took DuckDB's point queries from 30 ms to 17, and the whole round from 3.96 s to 3.94. By the kernel's source as I remember it, outdating also unhashes folders, so `getcwd` could fail for a moment. Not built. |
| `getattr` | | The kernel outdates the time of access after each direct read, unless the mount is read-only, and DuckDB calls `fstat` between pages. |
| Flushes | `FOPEN_NOFLUSH` for readers | Any close must end its process's locks, and an open doesn't say whether there will be any. |
| DuckDB's short reads | Push each chunk into the kernel's cache | By estimate that saves 0.7 s of CPU in requests, and costs 0.45 in pages. Reads under a lock could no longer be refused. Not built. |
| Waiting for a core | Short time slices for the mount's threads | 3.62 and 4.44 s against 3.90 and 3.88. With a higher priority too, 4.44. |

So about eight requests for each file remain. The kernel's queues for each core, over io_uring, would make each cost what it does on one core, but are switched off on this machine.
A written result still takes five to eight commits, since room is taken before each write returns, and Polars creates its file twice.
