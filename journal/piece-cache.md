# Caching pieces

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

## Hints in flight

A hash map from piece to request took an insert on one core and an erase on another, about 130 ns a piece, and was the largest
part of the hinted path. It is now a direct-mapped table of the last request for each hash, with no erase: an ended request is
simply not found. A collision costs a second copy of one row.

## A stale read, found by rereading

A job's waiting hints outlive a close. If the region was opened again they were fetched and cached, but invalidations reach only regions
that are marked as having pieces, and the new opening was not. The program then hit on old rows without ever calling the agent. No fault
check had caught it. Such hints are now dropped, and `HintsThatOutliveTheirHandleBringNoStaleRows` fails without that.
