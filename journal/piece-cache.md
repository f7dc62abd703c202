# Caching pieces

This is the cache that the agent filled. [row-cache.md](row-cache.md) has the one that replaced it.

## The problem

The block cache costs the agent about a microsecond a block: an entry, a learned eviction score, a ghost, and an event for each
hit. That is fine for 4 KB and ruinous for 128 bytes. Pieces also have any length, must be dropped by block, shard and region in
constant time, and must share one budget with blocks.

## Who writes it

A cache that the program fills itself would keep the agent light, and is what the peers' clients do. But hinted rows must land
while the program computes, and a killed worker must not leave its siblings a half-written table. So the agent writes it, and
the program writes only marks, which the agent need not believe.

## A log, not slots

| option | why |
|---|---|
| Slabs by size class | 1,024-byte rows with a header fit three to a page. Moving pages between classes, and to blocks, means evicting at random. |
| **A circular log with a lossy index**, as in MICA | Chosen. Any length, writes in order, and a page at the tail can always be given up. |

Only the log was built. Nothing is erased: a record is dead below the tail, its region's floor or its block's stamp, so a reader
checks a whole batch against one number. Marked records are written again at the head, which is CLOCK. A budget bounds how many,
since a program could mark them all.

The log runs over pages that it borrows from the block cache, through a table. A contiguous area would have saved that lookup,
but giving memory back would then need holes punched in a file, which a state machine can't do. The lookup did cost half of a
hit's copy until it had a loop of its own (see [rows.md](rows.md)).

A header is 16 bytes, and is counted in the job's cache. So we hold 6% fewer 256-byte rows than a peer with "the same bytes", and
20% fewer of 64 bytes. The index, up to 16% more, is not counted, and neither is the peer's.

## The index lost 1% of what it held

With eight cells a bucket and five records to each, full buckets dropped about 1.2% of the records, and 15-bit tags made another
0.01% fight for one cell. That looked harmless as a hit rate. It is not for batches: a table that fitted in its cache still had
about 20 misses in every 2,048 rows, so **every batch waited for a round trip**. It showed as 15.5 bytes a row on the wire where 7
were compulsory.

A displaced live cell now moves to a second bucket, as in a cuckoo filter, and tags have 24 bits. A lookup goes to the second only
if the first is full of live cells, so most misses still read one line. Keeping strictly to "a second bucket holds only older
cells" still lost 2 of 4,096. Letting a cell displace a newer one lost 5 of a million.

## Pages between blocks and pieces

Average hits a page says nothing of what one more page would bring, and one shared FIFO lets a scan flush the rows. So each side
counts *regrets*: fetches of what it evicted within the last quarter of a cache. The log gets those free, from dead cells with the
same tag. Pages go to the side that regrets more bytes.

Blocks keep room for their prefetches. At first they kept it for good, and in a cache of 256 pages that held rows at a third:
258 misses of 500 after a phase change. The room now lapses when no block has been fetched for a while.

## A door: most misses are not worth caching

Caching was 45% of the agent's work for a missed piece, and it moved the popular rows round the log, out of the program's processor cache. A full
log now refuses a piece unless its tag is among those that it lately refused, as TinyLFU's doorkeeper and S3-FIFO's ghost do. One piece in 16 is always
treated so. If many of those come back, the others are all let in.

The real cache, offline: 200,000 rows, 3 million reads, a quarter cached. Each cell is the percentage of reads that miss, and of misses that are written.
The last five columns are made to hurt: sets that change, a sliding window, each row read twice, a window amid uniform reads, and a loop just too long.

| tags for each piece held | let all in above | Zipf 0.9 | the same at 5% | uniform | walks | phases | window | twice | mixed | loop |
|---|---|---|---|---|---|---|---|---|---|---|
| no door | | 26.2, 100 | 47.4, 100 | 77.9, 100 | 23.7, 100 | 18.5, 100 | 19.3, 100 | 39.0, 100 | 54.5, 100 | 100, 100 |
| 1 | never | 23.8, 28 | 40.6, 9 | 77.9, 22 | 21.2, 31 | 31.9, 48 | 34.4, 52 | 72.4, 53 | 60.3, 28 | 29.0, 14 |
| 1 | 0.4 | 23.8, 28 | 40.6, 9 | 77.9, 22 | 21.2, 31 | 24.9, 71 | 20.4, 94 | 41.4, 94 | 60.3, 28 | 31.9, 25 |
| 1/2 | 0.2 | 23.7, 20 | 41.0, 5 | 77.9, 13 | 21.3, 26 | 21.5, 84 | 20.4, 94 | 41.6, 94 | 59.1, 42 | 46.1, 63 |
| 1/4 | never | 24.3, 14 | 41.8, 4 | 77.9, 8 | 21.8, 18 | 42.7, 30 | 37.1, 46 | 76.3, 48 | 62.4, 17 | 27.7, 6 |
| 1/4 | 0.25 | 24.3, 14 | 41.8, 4 | 77.9, 8 | 21.8, 17 | 27.1, 63 | 20.5, 94 | 41.7, 93 | 62.4, 17 | 27.8, 8 |
| **1/4** | **0.15** | 24.0, 18 | 41.8, 3 | 77.9, 9 | 21.3, 25 | 21.8, 82 | 20.4, 94 | 43.3, 90 | 58.7, 48 | 28.2, 11 |

A plain door doubles the misses of readers with recency. The chosen one costs them 6 to 18% more misses, and saves skewed ones 8 to 12%. The other rows
differ only in the two constants of 525b912, which averaged over 128 samples. That was too slow for a small cache to notice a new set, so the last row has 32.

We expected the door to replace deferred caching, and took that out (525b912). But a cache that starts empty refuses nothing, and a run of 4 million reads
hardly fills it: in one run of each, 156 ns a row became 204. Now the bytes go into the log at once, and only the index waits for the batch's end (42933e7). That needs no second
copy, and nothing to forget at a close, since a record that is not indexed yet dies as any other does.

## The index was on small pages

`smaps` showed 10 MB of a 256 MB cache that never became huge pages. A collapse returns `EAGAIN` while the program faults a page of the range in, and the index
is in use from the first read. It is now tried again, and the marks and stamps are collapsed too (b5b88d4).

A lookup that missed a full bucket waited for a second one, which nothing had prefetched. With five records to a bucket one in six was full, and that wait was
about half of the agent's time in both `index` and `ask_for_hints`. Rows of 128 bytes or more now have 3.5.

## Hints in flight

A hash map from piece to request took an insert on one core and an erase on another, about 130 ns a piece, and was the largest
part of the hinted path. It is now a direct-mapped table of the last request for each hash, with no erase: an ended request is
simply not found. A collision costs a second copy of one row.

## A stale read, found by rereading

A job's waiting hints outlive a close. If the region was opened again they were fetched and cached, but invalidations reach only regions
that are marked as having pieces, and the new opening was not. The program then hit on old rows without ever calling the agent. No fault
check had caught it. Such hints are now dropped, and `HintsThatOutliveTheirHandleBringNoStaleRows` fails without that.
