# Tables under any 64-bit id

**Problem.** Recommenders have raw ids, and users had to renumber or hash them. Hashing 12,101 items into 50,000 rows left 10,693 distinct ones. We wanted a row for each id, made once however many nodes meet it,
with no lock that a dead process could hold. A warm lookup was to take at most 1.5 times a dense table's, and memory at most 1.5 times the rows'.
The first version is b8856dd9, which never landed. This one keeps its index, and adds bags, inline states and restores.

## Where the index lies

An optimizer's state is found by its row's place, so rows can never move. Only the last of these designs was built. The others' numbers are estimates.

| design | why not |
|---|---|
| A row's place is its hash, in levels that grow | Levels must grow by a quarter to stay two thirds full, so a cold id probes dozens. |
| Levels of index that double, with nothing copied | Up to 36 bytes an id, and an unknown id reads every level. |
| A log of keys, whose rows anyone initialises afterwards | A late initialiser overwrites a trained row. |
| Storing each row's difference from its initial value | Every read computes that value, and an assignment is no longer exact. |
| Extendible hashing, in buckets of 20 keys, in the rows' own region | Chosen. |

With one region, snapshots, grants, renaming, deletion and states needed no new code, and the servers didn't change. Each call on rows turns its keys into row numbers and calls itself again (`src/client/keyed/calls.h`), so gradients and DDP carry the raw ids,
and pooled sums, bags' gradients and inline states come with the dense path. A row is written to a place that only its maker has, and one swap of the bucket publishes it. Losers keep their places for their next ids.
To bound that waste, a process offers a few percent of the table at once, in an order of its own.

An id with no row reads as its initial value, and not as zeros. Making a row then changes no answer, so a server sees no jump, and a call that fails half-way has done no harm.
`len` reads the index, because no counter could change together with a bucket. A bag's ids that have no row are left out of what the servers add up, and their initial values are added at the node.

## Restores

Each process remembers its keys' rows, which is what makes a warm lookup fast. A restore in place broke the rule on which that rests, that a key keeps its row. Only the last of these was built.

| design | why not |
|---|---|
| Copy the snapshot's blocks, as for a dense table | A later key's row number goes to another key, so a serving process reads a stranger's row. |
| The same, with an era in the header that every call reads | Blocks change one by one, so a reader meanwhile meets half of each index. A late swap also finds the bytes that it expects again. |
| The same, but never giving a place out twice | It leaks the rows of each crash, and the late swap publishes a row that the restore has overwritten. |
| Write the saved rows by key, and give later keys their initial values | Right, but `len`, `keys()` and the next `state_dict` still have the later keys. |
| The same, and mark those keys as forgotten in their buckets | Chosen. |

A forgotten key keeps its row, so reads need no check at all. A write must list its key again, so it reads the header's era, which is cached as any row is, before and after.
A restore marks, then changes the era, and then resets the rows. So a write that outlasts the reset sees the new era. Buckets count their swaps, since a mark that comes and goes would let a bucket have the same bytes twice.
The price is that the rows pass through the node, and that an index with lost blocks can only be replaced.

A restore of the whole cluster from a backup does roll an index back. So a process drops all that it knows, its spare places included, when a later agent opens the region, and a call that has spanned that moment reads again or checks its numbers.
One gap is left: a write whose agent dies in the microseconds between that check and its sending, and which then waits out the whole restore, may land on a place that another process has taken in the same instant. It gives `FF_WRITE_UNKNOWN` if it was a row's.

## Speed

Each figure is the keyed table's time over the dense one's. These steps were measured on b8856dd9, for uniform ids in a million warm rows of 32 columns.

| change | 16 ids | 256 | 4,096 | 65,536 | 512 bags of 20 |
|---|---|---|---|---|---|
| Each process remembers its keys' rows, five in a cache line | 2.46 | 3.15 | 3.33 | 3.72 | 2.69 |
| Huge pages for that, and one row number loaded in place of five | 2.23 | 3.00 | 2.81 | 3.25 | 2.37 |
| The index is never read as blocks | 1.93 | 2.53 | 2.53 | 2.95 | 2.23 |
| Nor do the predictors see its small reads | 1.31 | 1.55 | 1.51 | 1.50 | 1.33 |
| Looking 32 keys ahead, and to the next line for those that overflow (three runs) | 1.26-1.32 | 1.31-1.43 | 1.30-1.41 | 1.27-1.38 | 1.19-1.33 |

The TLB was blamed first, mostly wrongly. The predictors had followed the index's reads and fetched 12,500 blocks of the region, and a hit in the block cache is slower than one in the row cache.
[The manual](../docs/reference/performance.md) has today's figures. Rows of under 16 columns miss the target for memory, since the index takes about 21 bytes an id.

**What stands in the way now** is new ids: a step in which 1% are new takes 1.5 to 1.7 times a dense one. A trace of each round trip, on five cores, gave these times.

| | directory | buckets read | new rows | swaps | late links | taking room | the node's own work |
|---|---|---|---|---|---|---|---|
| 100 new ids, in ms of 2.3 | 0.22 | 0.69 | 0.31 | 0.41 | 0.20 | 0.01 | 0.06 |
| 500,000 in one call, in ms of 2,990 | 176 | 477 | 416 | 572 | 8 | 223 | 566 |

No part is over a third, so no local change would halve it. A swap doesn't say whether it won, so each bucket is read again, and it carries 512 bytes to add 12.
An insert at the server, which answers with the row's number, would take two round trips in place of six. It would put the index into the servers' write path and the simulator, and was not tried.

## What testing found

The index does no I/O itself, so `tests/client/keyed_index_test.cpp` interleaves processes range by range, stops them, fails their calls and delivers their swaps late. On b8856dd9 it caught seven planted bugs: reusing a row in doubt, reusing a row that won,
ignoring who won an allotment, splitting before the directory has the last child, never learning new segments, listing without the last child, and reusing a child whose parent has split again.
The last one passed, until each process was stopped for as long as the table takes to double.

- The library joins ranges of a write that follow each other. A swap's range is twice its bucket, so those of buckets two apart became one swap, which never won, and the insert went on for ever. Swaps are not joined now.
- Under a quota, Adam's state runs out of room before its table. A step needs room only for its own rows, and a read of the state gives zeros beyond its end, so old ids go on learning and can be saved.
- `get` of a table that was gaining ids gave an index that pointed past the file's end. It now counts the index's changes before and after, and fails if they differ. A hidden snapshot would need room, which a full cluster lacks.
- A `state_dict` can't be a view, since the set of ids changes. A plain copy would lose a change in place without a word, so it is read-only.

**Copies as files.** A mount and fsspec copy a table from its start, where the count of the places in use lies. With two ids added in between, the copy gave their rows to the next new ids, with no error.
They can't check afterwards as `get` does, since no reader says when its copy ends. A check in `put` would miss a copy that is made within the mount, and can't tell a row that was copied before its first value.
So both refuse a writable keyed table's first eight bytes, without which no copy is a table.
