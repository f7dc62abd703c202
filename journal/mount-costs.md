# What a query pays for the mount

Parquet files have since [moved to the kernel's page cache](kernel-page-cache.md), which also explains Polars. What follows holds for other files.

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
| **A folder's next files are opened in one call,** once four have had to be opened in a row. | Over 1,024 files, DuckDB's scans, the first of which opens them, went from 2.87 to 1.90 s, and the controller's CPU from 0.6 to 0.2. A round's other times rose by a fifth between those runs, as did the engines' own CPU. |
| A small file's room grows 33-fold at a time, not twofold, and a publication makes one lookup fewer. | Not timed. |

Refused advice leaves its pages in the kernel's cache, empty. They were not counted as local bytes, and now are.

## Other files

One round on four cores, on files that nothing was tuned on: 0.5.0, and then 4f169e0f, which lacks the openings in one call.

| | seconds | MB | local files |
|---|---|---|---|
| 8 files of 46 MB, the mount | 4.13, 3.10 | 845, 809 | 1.6 s |
| The same, fsspec | 2.99, 2.99 | 662, 614 | |
| 1,024 files of 360 KB, the mount | 13.7, 11.9 | 1,320, 937 | 3.9 s |
| The same, fsspec | 19.6, 16.1 | 1,394, 1,013 | |

## Polars is the gap

On an idle machine of 32 cores, with seed 2027, at 83055d2d with the shorter loans below:

| seconds | all | DuckDB | Polars | pyarrow | MB |
|---|---|---|---|---|---|
| The main job, once; nginx took 11.4 | 14.8 | | | | 1,638 |
| Alone beside the flooder, once | 11.7 | 2.5 | 6.3 | 2.8 | 1,568 |
| The same without the loans below, as the mount is now | 11.1 | 2.7 | 5.9 | 2.6 | 1,496 |
| Over loopback at full scale, the mount | 15.1, 13.1 | 3.4, 3.2 | 8.7, 7.3 | 3.0, 2.6 | |
| The same, fsspec | 11.2, 10.8 | 4.8, 4.8 | 3.4, 3.3 | 2.9, 2.7 | |
| The same, nginx | 8.7, 7.8 | 1.6, 1.4 | 3.8, 3.8 | 3.3, 2.6 | |

On the machine of the other figures, with no flooder, 4f169e0f took 7.4 s at 4 Gb/s, of which Polars took 2.6, and it fetched 1,183 MB. Two differences are unexplained.

- **Polars takes twice as long on the idle machine,** with or without a flooder. The kernel heeds only so much of one `madvise`, 1 MiB here, and with no readahead all the rest comes as faults of one page each. If that limit is lower there, it would explain this. Count the requests there first.
  The remedy would be to answer a fault inside a column chunk with the pages that follow it too, by `FUSE_NOTIFY_STORE`.
- **Beside the flooder 300 MB more cross.** A hint that waits in the servers' queue may be fetched again as demand, and then arrive twice. That was not traced.

**Lending the mapped pages room lost.** Polars advises further ahead than an eighth of a small `--local`, so pages are dropped just before their use. In 81ff1b75 the job's cache lent up to three eighths more while that happened.
On the large files Polars then fetched 272 MB in place of 370, but the smaller cache cost pyarrow, which came next, 280 in place of 186. f67678c8 ended each loan within 0.2 s, and was still the slower in the table above. Both were undone.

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
