# A row cache that programs fill

## The problem

The agent cached every row of a job under one lock (see [piece-cache.md](piece-cache.md)), so four threads were hardly faster than one. Once the library routes and
checks rows, it must cache them too. The cache is then written by several processes, any of which may be stopped or killed at any instruction. It must still take
rows of any length, and share one budget with the blocks. [stamps.md](stamps.md) has its coherence, and [pinning.md](pinning.md) the pins.

All figures are from `tools/row_cache`, on a VM whose other cores were compiling. Times moved by up to 1.6 times between runs. The old cache ran the same miss-rate
program through a small adapter.

## A log, or sets

| option | outcome |
|---|---|
| Sets of eight equal slots. A row's place follows from its way, so it has no header and lies on whole cache lines. A killed writer loses one slot. | Built for measuring, in the commit "Measure sets of equal slots in the row cache's place". |
| Slabs of size classes behind an index | Not built. A slot can be claimed safely, but a page can't change its class while a stopped thread may still write there. That needs the log's holders anyway. |
| One circular log, as before | Not built. A stopped writer would wake, and write over whatever had come round. |
| **A log in segments**, each held by one thread while it changes | Chosen. |

| 16 MiB, percent of reads fetched | sets | log |
|---|---|---|
| Zipf, a quarter cached: 64 B; 128 B; 512 B | 20.6; 22.6; 25.0 | 20.8; 21.2; 22.3 |
| Uniform, the same | 68.7; 71.9; 74.1 | 75.4; 75.4; 75.4 |
| A table that takes 96% of the log | 5.7; 8.4; 11.2 | 0; 0; 0 |
| Hinted rows that were gone before their read: uniform; beside short rows | 0.33; 3.5 | 0; 0 |
| ns a hit, uniform, 128 B in batches of 16; of 4,096 | 55; 40 | 52; 30 |
| The same for 512 B | 81; 72 | 62; 54 |

Sets hold more short rows, since they have no header. But a batch waits for a round trip if one row misses, so a table that fits must never miss. We expected the
sets to be faster, with three cache lines a row against four. They were not, but their search was scalar and less tuned, so that comparison decided nothing.
They admitted one miss in eight, so we don't count their large losses on shifting traffic against them.

## What makes a stopped thread harmless

- A mark can't lie in the record, although that line is loaded anyway: a reader that stopped before it stored the mark would later spoil a byte of another row.
  Marks are the top byte of the index's cell, where a late store can only lose a row.
- Cells never move. With cuckoo moves, a stopped thread could carry a cell in a register past the reuse of its segment. So a full bucket overflows to the next.
- A holder erases a segment's cells before the segment is used again. A reader notes one counter of reuses first, and looks at each row's page only if that has moved.
- Free and hinted segments are found through bitmaps. A thread that died just after taking a segment off a queue would have lost it for good.

The test with killed processes found one fault. A death between a bitmap and its count left the count too high, and such errors added up. We had judged that
harmless, but the rows ask for pages only if the counts show some missing. The seat's next thread now counts anew.

With a reach of 8 buckets, a full cache of 64-byte rows lost one or two of a window of hints (`AWindowOfHintsStaysUntilItIsRead`). We first blamed the ageing of hints, and
changed that to no effect. A reach of 24 ended it. Each bucket notes how far its rows have ever lain, so that clearing a segment need not search so far.

## Hits

A hit waits for a bucket, a header and the rest of the row. In ns a row, for 128 B and uniform ids:

| change | before | after |
|---|---|---|
| Batches of up to 32 load the whole row with its header | 52 (74 for 512 B) | 50 (61) |
| A batch is confirmed at once if no stamp of its region has moved since the lookup | 53 in a written region, where a sealed one took 37 | 28 and 25 |
| The three stages interleaved row by row, not in groups of 16 | 37 to 40 | 42 to 46: not kept |
| Prefetching to the second-level cache only | 42 to 46 | 39 to 65: not kept |

Over a loop of `memcpy`, hits took 0.74 to 2.14 times in a quiet run and 0.58 to 1.58 in a busy one. Over a gather that prefetches they took 1.5 to 3.0 times: a table of this
size lies in the third-level cache, so instructions count. With four threads each took 29 to 37 ns for 128 B in large batches, where one took 30 to 32. For 512 B each took
60 to 100 against 53 to 56, and the gather that prefetches slowed as much.

## What is kept

The door is the old one, with three changes. A refusal is noted in the row's own bucket, with a time, so it costs no cache line and gives the row's distance.
Short rows may come back later, and lose their uses more slowly. Hinted rows pass the door too, and those that it refuses go to segments that are used again first.

| 16 MiB of 128 B rows, percent fetched | old | new | old, hinted | new, hinted |
|---|---|---|---|---|
| Zipf, 25% cached | 21.8 | 21.2 | 23.3 | 22.9 |
| Zipf, 5% | 39.8 | 38.7 | 42.2 | 39.4 |
| Uniform, 25% | 75.7 | 75.4 | 75.8 | 75.6 |
| A table of the cache's size | 3.1 | 1.6 | 3.2 | 2.0 |
| Phases | 22.1 | 20.5 | 17.7 | 17.3 |
| Zipf in phases | 37.8 | 36.6 | 30.7 | 31.3 |
| A sliding window | 21.3 | 21.1 | 19.9 | 20.4 |
| Each row twice | 53.3 | 53.1 | 50.0 | 53.0 |
| A loop of 120% | 22.5 | 21.5 | 100 | 53.8 |
| New loops that fit | 76.3 | 51.0 | 17.8 | 20.2 |
| 64 B rows that fill half of it, beside 512 B ones that are read once | 18.5 | 0.05 | 91.0 | 0.05 |

It is worse in two places. Hinted traffic that shifts loses up to 3 points, and 8 in a cache of 2 MiB, because the old cache took every hinted row. And a segment can't
fill its last page with whole 4 KB pieces: a table of those that takes 96% of the cache misses 0.5% at 16 MiB, and 9% at 2 MiB.

| tried | result |
|---|---|
| Hinted rows through the plain door | Zipf in phases 37.2, and new loops 59. So the door also opens for a cache's worth when the share that comes back jumps. |
| That rule for all rows | A loop of 120% went from 21 to 54, so it is for hinted rows only. |
| One door for all regions, with that rule | Short rows that came back opened it for the long ones, and then missed 60%. Each region has its own now. |
| Averaging over 128 samples, not 32 | It missed the short burst at the start of a phase: Zipf in phases 40.1. |
| Letting in one in 2, 4 or 8 of those that come back late | The long loop 29.0, 21.5 and 21.2, and new loops 39, 49 and 64. We took 4. |

## The index's size

The figures above are from an index of one size, 16% of the cache. With the blocks' tables, a job of 256 MiB then had 1.24 times that in shared memory, for any row. Now the index is fitted
to the rows: 1.11 for 512 B, 1.19 for 128 B, and still 1.24 for 64 B. Each segment notes the size under which it was indexed, so that its cells can always be erased.

Fitting it to the very first row failed, because Python reads a table's header first. Growing it lost the hints that were waiting, so lookups try both sizes for a while.
A hint's life was too short for that: `RowJobs.FetchEachRowOnceIfTheirTableFits` fetched 118 blocks' worth against a bound of 101, because the first rows were lost. Misses now
look in the small index until a whole cache of rows has been added. That second look has not been timed.
A smaller index remembers fewer refusals. New loops of 128 B rows rose from 51 to 63%, or from 20 to 34% if hinted, and Zipf at 5% by up to a point.

## Pages

A separate file for rows would move memory by punching holes, which the seal on the blocks' file forbids. So both caches use the same pages, which programs can now
write, and the blocks' index stays read-only.

Asking the agent for each page would make a job's first reads wait for its lock. So segments start with the pages that blocks come to last, and the agent claims each
segment before a block gets its pages. Only a cache that has filled needs the agent. It takes a segment back by holding it as any thread would, and knows the pages from its own record.
