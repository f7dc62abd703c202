# Tables under any 64-bit id

**Problem.** Recommenders have raw ids, and users had to renumber or hash them. We wanted a row for each id, made once however many nodes meet it, with no lock that a dead process could hold.
A warm lookup was to take at most 1.5 times a dense table's, and memory at most 1.5 times the rows'.

## Where the index lies

An optimizer's state is found by its row's place, so rows can never move. Only the last of these designs was built. The others' numbers are estimates.

| design | why not |
|---|---|
| A row's place is its hash, in levels that grow | Levels must grow by a quarter to stay two thirds full, so a cold id probes dozens. |
| Levels of index that double, with nothing copied | Up to 36 bytes an id, and an unknown id reads every level. |
| A log of keys, whose rows anyone initialises afterwards | A late initialiser overwrites a trained row. |
| Storing each row's difference from its initial value | Every read computes that value, and an assignment is no longer exact. |
| Extendible hashing, in buckets of 20 keys, in the rows' own region | Chosen. |

With one region, snapshots, grants, renaming, deletion and states needed no new code. The library turns keys into row numbers at the top of each call on rows, so gradients and DDP carry the raw ids.
The servers didn't change. A row is written to a place that only its maker has, and one swap of the bucket publishes it. Losers keep their places for their next ids.
To bound that waste, a process offers a few percent of the table at once, in an order of its own.

An id with no row reads as its initial value, and not as zeros. Making a row then changes no answer, so a server sees no jump, and a call that fails half way has done no harm.
`len` reads the index, because no counter could change together with a bucket.

## Speed

`tools/rows/keyed.py`, on four servers and 16 cores of a busy machine. Each figure is the keyed table's time over the dense one's, for a million warm rows of 32 columns.

| change | 16 ids | 256 | 4,096 | 65,536 | 512 bags of 20 |
|---|---|---|---|---|---|
| Each process remembers its keys' rows, five in a cache line | 2.46 | 3.15 | 3.33 | 3.72 | 2.69 |
| Huge pages for that, and one row number loaded in place of five | 2.23 | 3.00 | 2.81 | 3.25 | 2.37 |
| The index is never read as blocks | 1.93 | 2.53 | 2.53 | 2.95 | 2.23 |
| Nor do the predictors see its small reads | 1.31 | 1.55 | 1.51 | 1.50 | 1.33 |
| Looking 32 keys ahead, and to the next line for those that overflow (three runs) | 1.26-1.32 | 1.31-1.43 | 1.30-1.41 | 1.27-1.38 | 1.19-1.33 |

The first four lines are single runs, and the read path had other changes before the fourth. I first blamed the TLB, which was mostly wrong. A profile gave the remembered keys only 15%.
The predictors had followed the index's reads and fetched 12,500 blocks of the region, and a hit in the block cache is slower than one in the row cache.

| rows, columns | warm | cold, 256 ids | memory | new ids a second |
|---|---|---|---|---|
| 20,000, 16 | 1.30-1.44 | 2.3 | 1.43 | 53,000 |
| 1,000,000, 16, before the last change | 1.21-1.39 | 3.6 | 1.38 | 171,000 |
| 1,000,000, 32 | 1.19-1.43 | 3.3-3.5 | 1.18-1.29 | 181,000-224,000 |
| 100,000, 128, before the last change | 1.16-1.31 | 2.6 | 1.14 | 94,000 |

A cold id takes three round trips: the directory, the bucket and the row. Rows of under 16 columns miss the target for memory, since the index takes about 21 bytes an id. `len` takes about 20 ms for a million.

`examples/train_and_serve.py` on the Amazon Beauty sequences grew to 12,068 rows while another node served them. The next item was in its top ten of 100 for 9.6% of users at first, and for 51.5% at the end.

## What testing found

The index does no I/O itself, so `tests/client/keyed_index_test.cpp` interleaves processes range by range, stops them, fails their calls and delivers their swaps late. I planted seven bugs: reusing a row in doubt, reusing a row that won,
ignoring who won an allotment, splitting before the directory has the last child, never learning new segments, listing without the last child, and reusing a child whose parent has split again.
The last one passed, until each process was stopped for as long as the table takes to double.

## What testing found

A recorded load ran on real daemons, under kills, pauses, cuts, restarts and drains: 6 runs, 251 faults. Writers, trainers and two DDP ranks met new ids, some of their own and some that all raced for. Snapshots were checked against the record, and read again later from other nodes. No id had two rows, no acknowledged add was lost, and no snapshot changed. In one run shards kept moving for as long as snapshots were being taken.

Plain use broke five things. Their tests failed before the fixes.

- Under a quota, Adagrad's or Adam's state ran out of room before its table. Every step then failed, for old ids too, and so did `state_dict`. A state now needs to cover only the rows of the call.
- `get` of a table that was gaining ids succeeded, but 2 of 6 files had an index that pointed past their end. It now counts the ids before and after, and fails if they differ. A hidden snapshot would need room, which a full cluster lacks.
- `put` of such a file gave a table that could not be opened, unless its rows divided a block. It now reads their size from the header.
- Restoring from `put --seal` of the same file replaced a good table with an unusable one. Python now refuses first.
- `table[ids, :]` and `np.take(table, ids, axis=0)` were refused, and `reversed(table)` gave the rows of ids below its length.
