# A stray write in one process spoils its job's cache

**Found by.** Comparing the design with that of release 0.2.2, where programs could only read the cache.

**How it showed.** A forked worker changed one byte of a pinned page, and its parent then read that byte from a sealed table.

**Cause.** Each process fetches its own misses and stores them in pages that the job shares, so those are writable in all of them.

**Options.** Each was timed alone, outside the library, at random places in 256 MiB of shared memory. The figures are ns of a thread's CPU time, the least and most of three runs on a very busy AMD EPYC VM.

| | 128 bytes | 4 KB | why not |
|---|---|---|---|
| A store, as now | 91 to 223 | 596 to 735 | |
| `pwrite`, with the pages mapped read-only | 1,913 to 2,375 | 1,741 to 2,360 | The tables that say where a row or a pinned block lies need atomic changes, so they stay writable. A program that closed the descriptor would have rows written into its next file. |
| `mprotect` around each store | 7,266 to 8,406 | 5,941 to 8,776 | The page is open to the process's other threads meanwhile. |
| A hit, as now | 116 to 239 | 622 to 776 | |
| A checksum at each hit | 209 to 438 | 738 to 994 | It is the one that could work, for rows and whole blocks. But a pinned row of 8 bytes would need its whole block checked, and a row's header has no room for it. Not built. |
| Protection keys | | | This machine has none, so they could not be tested. |

**Fix.** None yet. Other jobs are not harmed, since the agent sends nothing from those pages.

**Test.** `PinsTest.AStrayWriteInOneProcessSpoilsNothingForAnother` is expected to fail.
