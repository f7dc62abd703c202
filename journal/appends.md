# Appending to a table from several nodes

**Problem.** Users could not grow a table. Regions could grow already, but two nodes that read the length, grow and write would put their rows in the same place. Nothing that
the servers offered could settle who is first: sets and adds give no answer, and adds commute, so reading afterwards doesn't tell either.

## Who gets which rows

| way | cost of a small append | why not |
|---|---|---|
| The controllers add to the size, and return the old one | 7 to 9 ms, which is what one `grow` takes | It puts etcd on a write path, and the rows show as zeros before they are written. Not built. |
| A lock made of an add and a read | | A paused holder stops everyone, or writes over its successor. Not built. |
| A compare-and-swap of the `.npy` header, at its server | 0.23 to 0.28 ms | Chosen. |

The swap is one more kind of patch. Like an add, it is a function of the block's bytes and its own, so replication, retries and invalidation needed no change. It returns nothing,
since a write's answer carries no data: the appender reads the header again and looks for its random mark. The length stays in the header's shape, so `get` and NumPy need to know nothing of appends.
The region grows by an eighth at a time. `put` worked a row's size out from the file's size, which spare rows would spoil, so it now reads the dtype.

## Who waits

If B's append finishes before A's earlier one, B's ids leave a gap until A has written. If A is dead, that is never. Ids with no gaps, no waiting and no false rows can't all be had, unless others can finish A's append.

| way | why not |
|---|---|
| B returns, and readers of the length wait for A, for 15 s at most | It [showed zeros](bugs/paused-appender-shows-zeros.md). |
| B returns, and A's rows raise when they are read | One kill would spoil `table[:]` for good, and `get` and mappings would still show zeros. Not built. |
| A first puts its rows aside, so that others can finish its append | Every row is written twice, in room that outlives A, and a late copier could undo a newer write. Not built. |
| B waits for A, and ousts it once its term is over. A's writes carry that term, and the servers refuse them after it. | Chosen. A dead append costs later ones [0.1 s](bugs/dead-appender-holds-up-others.md), and readers nothing. |

The fence is the deadline that every write already carries, so it rests on the same clock rates as `FF_WRITE_UNKNOWN` does. The library puts ordinary deadlines off when its thread was paused, which is just what a fence must not do.

`shape` reads nothing, because lookups use it for every batch. `len` costs 2 to 3 µs.

| rows of 400 bytes, four servers, a busy machine | append, median | `table[:n] = rows` |
|---|---|---|
| 1 | 0.23 to 0.28 ms | 0.04 to 0.05 ms |
| 1,000 | 1.1 ms, and 2.7 as a mean, with growth | 0.7 ms |
| 640,000 | 240 ms | 790 ms |

## Storing padded rows

`store` copied each step with `np.pad`. I expected that writing byte ranges, with no copy, would be faster. It was slower: a block with 4,000 bytes set is a partial patch, for which each of its servers works out two more checksums.

| 262 MB in rows of 400 bytes, median of seven | ms |
|---|---|
| `np.pad`, whole blocks | 176 |
| One padded buffer that is reused | 176 |
| Byte ranges | 204 |
| Rows of 256 bytes, which need no padding | 139 |

So the library now adds the zeros itself, as it packs a range that sets all of a padded block, if they are at most an eighth of it. In a second set of runs that took 148 ms, against 180 with `np.pad`, and 140 to 152 for rows that need no padding.

Chunks are joined up to 16 MiB, since each growth is a commit and a sealed region can't give spare room back. 256 MB took 0.39 s in chunks of 100 rows, 0.25 to 0.29 s in chunks of 50,000, and 0.13 to 0.21 s as one array.

## What testing found

A separate load made about 25,000 appends from three nodes, beside snapshots and other writers, through 467 faults: kills, pauses, restarts and cuts of servers, agents, controllers and programs.
Every append that had returned was whole in the table at the end, and whole or absent in each snapshot.

The swap had no simulated workload, so `tests/sim/swaps_test.cpp` now has three nodes compete for one word. Each offers a new value in place of the one that it read, so all values that are ever read must descend from each other in one line.
That held for 1,000 seeds, in which 55,203 swaps won, 52,376 lost and 3,182 were left in doubt. The test fails if a swap doesn't compare, if the backup leaves it out, or if it is acknowledged before the backup has it.
It still passed with the swap labelled as a plain write on its way to the backup, probably since a patch's checksum covers its operation, and a refused patch is sent again as a whole block.

Of about 50 odd shapes, dtypes, rows and offsets, one went wrong: `job.empty(name, 3, str)` made a region with no room for the one character that NumPy gives such a string. It now has that room.
