# Parquet files in the kernel's page cache

**The problem.** In the main job the columnar program took 13.5 s against nginx's 11.1, and its mount and agent took more CPU than its engines.
Unless they are the main job's, figures are of its 60 queries with the node on four cores of its own, over loopback, on a virtual machine whose other cores were busy. One build's times differ by 10% there, so trust counts and bytes.

## Counts, and the floor

A profile put under a tenth of the mount's time in copies and checksums. Most of the rest was waking and switching threads, about 40 µs for each request in the mount and as much in the engine.

| | before | now | the least |
|---|---|---|---|
| Reads of DuckDB | 19,800, half of them of a page's header | One for each chunk | One for each chunk that misses |
| Reads of Polars | 1,860 on its advice, and 14,800 or more of one page | Its advice | The same |
| Reads of pyarrow | 870 of advice, which were refused, and 2,070 | Its advice, and one for what goes beyond 1 MiB | The same |
| All reads | 39,000 | 5,000 | about 2,500 |
| `getattr`, since a read outdates the time of access | 9,600 | 1,600 | 0 |
| Lookups | 13,400 | 13,400 | 0 under a lease: see below |
| Opens, flushes and releases | 11,500 | 7,700 | 7,700 |
| Copies of a missed byte: to the desk, the mount's buffer, the job's cache, the kernel's, the engine | 4 | 4, or 3 if it is mapped | 2, or 1 |
| Copies of a byte that hits | 2, and a request | 1, or none if it is mapped | The same |
| Checksums | 1 | 1 | 1 |
| MB fetched, of 2,175 read | 1,130 | 1,040 | 661 |
| CPU seconds: engines, mount, agent | 14.0, 4.2, 3.5 | 13.2, 2.6, 1.8 | 11, and 1 for both |

[The earlier guess](mount-costs.md#polars-is-the-gap) about Polars was wrong: the kernel heeded 1 MiB of each `madvise`. But Polars advises some 20 MB ahead, mapped pages had 12 MB, and each open of a direct file drops all its pages. What was dropped came back one page at a time, each a round trip.

## Options, each by itself

| | seconds | MB | |
|---|---|---|---|
| Before | 7.9, 7.5 | 1,120 | Local files take 3.1 to 3.6. |
| The mount never polls | 7.5 | 1,140 | |
| The kernel keeps names, and sends no flush | 6.9 | 1,150 | A bound, since names would be stale. |
| The kernel reads 128 KiB ahead of faults | Polars 2.4, from 2.7 | Polars 526, from 490 | It holds for the whole mount, so a random fault in any mapping would fetch 32 pages. |
| All reads go through the page cache, with that readahead and seven eighths of the room, dropped in order | 5.9 | 1,340 | It runs on into columns that nobody wants. |
| **No readahead, and the mount pushes the rest of the chunk** with `FUSE_NOTIFY_STORE` | 5.7 | 1,040 | Kept. With room for all, it fetches 214 MB where 213 are needed. |
| On top of that, short time slices for the mount's threads | 6.8, 6.3 against 6.1, 6.9 | | These three are with emulated links of 4 Gb/s. |
| The kernel keeps folders' names | 6.6, 6.2 | | |
| It keeps all names | 6.0, 6.2 | | Point queries fall from 0.64 s to 0.43. |

I had estimated that pages would cost as much as the requests that they save. They cost about 1 s for each GB, to add, charge and drop, since FUSE gave no large folios here. But a mapping's hit is then free, and the agent no longer keeps a record of each block.

**Fills are demand.** The kernel asks for one page however long the program's read is, so the mount can't know what is waited for, and takes the chunk as the unit. Nothing is guessed beyond it, but for a reader that has gone straight through several.
So these files cause no prefetches, and the 400 MB that crossed twice beside the flooder are gone. At first `--prefetch off` kept the old path. That credited prefetching with 6 s, and compared the tail of 128 KiB reads with that of single pages (2.64), so now all policies read alike.

## Which chunks stay

The mount sees no hit. By simulation of whole chunks, in MiB fetched, with an eighth of the room for the newest:

| local | in order | at random | by misses | least recently used | least often used |
|---|---|---|---|---|---|
| 10% | 1,762 | 1,719 | 1,777 | 1,761 | 1,488 |
| 25% | 1,072 | 1,228 | 1,078 | 1,072 | 833 |
| 50% | 1,072 | 538 | 752 | 910 | 375 |

Only counts of hits help, so the kernel drops one page of each older chunk, and a miss there counts. That costs one request for a chunk, and none while everything fits.

Chunks that are advised or half read must outlast that rule. MB fetched, by the part of the room that the newest get:

| | 65 files | 8 large files | 65 files, 10% local |
|---|---|---|---|
| A quarter | 1,001 | 1,341 | 2,054 |
| **A third** | 1,029 | 1,316 | 1,958 |
| A half | 1,076 | 1,277 | 1,865 |
| An eighth, growing when a chunk is dropped too early (647555ad) | 1,101 | 1,301 | 1,942 |

The growing share took the next query's reads for the last one's, and became a queue.

## Results

| seconds | 0.6.0 | now | fsspec, 0.6.0 and now | local files |
|---|---|---|---|---|
| 65 files of 6 MB | 7.5 | 6.7, 6.3 | 7.6, 8.7 | 3.3 |
| 8 files of 46 MB | 7.2 | 5.6 | 5.8, 6.1 | 3.1 |
| 1,024 files of 360 KB | 23.8 | 19.6 | 42.9, 44.1 | 7.8 |
| 65 files, with a round trip of 2 ms | 15.7 | 6.5, 7.9 | not run, 8.4 | |
| One thread over large files: `cat`, DuckDB, pyarrow | 0.30, 0.35, 0.21 | 0.24, 0.28, 0.27 | | |
| The same with that round trip | 4.06, 1.15, 0.49 | 0.77, 0.82, 0.46 | | |

fsspec's path is unchanged. On 32 idle cores, at 8940f814:

| seconds | all | scans | joins | point queries | written results | MB | the node's CPU |
|---|---|---|---|---|---|---|---|
| The main job, seeds 1, 3 and 3 | 7.9, 7.9, 7.8 | 3.8 | 2.1 | 0.86 | 1.08 | 1,040 | 21.7 |
| nginx, seed 1 | 11.1 | 6.0 | 2.9 | 0.96 | 1.29 | 1,458 | 20.2 |
| Over loopback at full scale, once | 7.3 | 3.0 | 2.5 | 1.17 | 0.60 | | |
| Local files, in the same run | 4.3 | 1.7 | 1.9 | 0.41 | 0.25 | | |

## What stands in the way

- **The link.** 1,040 MB take 2.1 s, and little of that overlaps the engines' work, since a query's first reads can't be foreseen. The servers' cores were full for 66% of the program's time, and its own for 6%.
- **Lookups,** 0.3 s here and half the requests for small files. A name that the kernel keeps must be outdated before a change returns, and a paused mount must not delay that. So the agent would have to hold the device, and send `FUSE_NOTIFY_INC_EPOCH`, which older kernels lack.
  A timeout alone is no lease, since it runs from when the caller wakes. Keeping only folders is not safe either: the kernel refuses to create a file over one without asking.
- **Commits.** A result of under 1 MiB took six calls to the controller, and now takes three, since a new file gets its room at once: 95 ms fell to 60. Each is two or three transactions of 2 ms in etcd. Sealing a region at less than its size would save one more.
- **One reader on a long path** waits a round trip for each chunk. Prefetching its next columns into a buffer of the mount's was not built.

## What it costs

- **Each `read` is still a request.** At first an open file gave the kernel's pages after a deletion or a change of credential, which independent testing found. Attributes that expired after 0.25 s bounded that, but the promise allows no delay.
  A lease that the change waits out can't be exact, since the kernel's timer starts when the caller wakes, and a paused mount must not delay the change.
  So while a file is open the kernel keeps none of its attributes, and asks for them before each `read`. The mount then looks up the file's last block in the job's cache, which every such change ends. Mappings ask nothing.
  **All times and counts above are from before that.** It adds about 50,000 requests, nearly all for DuckDB's reads and its `fstat` between them, which is more than DuckDB made in 0.6.0. On busy cores DuckDB and the mount then took 4.7 and 5.6 CPU seconds, against 4.4 before and 5.5 in 0.6.0. It was not timed on quiet ones.
- A read under a lock is checked in that `getattr` too. A reader's `close` sends no flush, so it doesn't end the process's locks on other descriptors.
- A push waits for any page that the kernel is asking for, and can't be killed. A mount that is killed just then can't exit, so its child aborts the connection. That needs root or fusectl.
