# A stray write in one process spoils its job's cache

**Found by.** Comparing the design with that of release 0.2.2, where programs could only read the cache.

**How it showed.** A forked worker changed one byte of a pinned page, and its parent then read that byte from a sealed table.

**Cause.** Each process fetches its own misses and stores them in pages that the job shares, so those are writable in all of them.

**Options that were dropped.** Each was timed alone, outside the library, at random places in 256 MiB of shared memory. The figures are ns of a thread's CPU time, the least and most of three runs on a very busy AMD EPYC VM.

| | 128 bytes | 4 KB | why not |
|---|---|---|---|
| A store, as now | 91 to 223 | 596 to 735 | |
| `pwrite`, with the pages mapped read-only | 1,913 to 2,375 | 1,741 to 2,360 | The tables that say where a row or a pinned block lies need atomic changes, so they stay writable. A program that closed the descriptor would have rows written into its next file. |
| `mprotect` around each store | 7,266 to 8,406 | 5,941 to 8,776 | The page is open to the process's other threads meanwhile. |
| A hit, as now | 116 to 239 | 622 to 776 | |
| A checksum at each hit | 209 to 438 | 738 to 994 | It is the one that could work, for rows and whole blocks. But a pinned row of 8 bytes would need its whole block checked, and a row's header has no room for it. Not built. |

**Fix.** The writable part of the cache has a memory protection key (src/cache/write_guard.h). A thread may write to it only inside the functions that change the cache, which covers the tables as well as the bytes.
Giving the right for a whole call would have been simpler, but a buffer that is too short for `ff_gather` is the likeliest stray write of all.
Every way into the library gives its thread the right to read, since older threads and signal handlers start with none.

**Still open.** A process that can get no key is as before. Intel's servers have had keys since 2017, and AMD's since 2021, but some hypervisors hide them, and most ARM processors have none.

**Test.** `PinsTest.AStrayWriteInOneProcessSpoilsNothingForAnother`, which is expected to fail where there are no keys, and `AThreadThatHasNoRightToAnyKeyUsesTheCache`.

**Cost.** One of a process's 15 keys. Rights change twice for each batch of rows that is stored or marked, and four times for each missed block. A hit that changes no mark changes none.
Two changes took 52 ns on a busy Xeon VM, where a missed block took its thread about 9,000. With and without a key, hits and misses differed by less than the noise. Whole programs were not timed.
