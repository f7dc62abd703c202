# Reading ahead in Parquet files

**The problem.** In the main job the columnar program fetched 1,515 MB with prefetching, 1,235 without, and needs 660. The predictors match addresses, and column chunks vary in length, so they ran past each chunk's end into a column that no query wanted.

A trace of the mount's requests showed how each engine reads a row group:

| engine | how | what can help |
|---|---|---|
| DuckDB | It opens the file anew, and reads its columns side by side: 256 bytes for a page's header, and then the page. The header went to the row cache, as a round trip of its own. | The rest of each chunk, and the other columns. |
| pyarrow | It advises, and at once reads whole chunks. | Nothing within a group: it overtakes any guess. |
| Polars | It maps the file, and advises whole chunks, some 16 groups ahead. | Nothing. |

## The rule

The library takes the layout from the footer, inside `ff_gather` of one range, so the mount, fsspec, `File` and C programs share it with no new call. [prefetching.md](../docs/design/prefetching.md) has the three rules.
Reads that the layout explains take whole blocks, and the predictors skip them. Others, such as a copy's, go as before.

| option | outcome |
|---|---|
| Learn each stream's blocks, counted from its first, in the agent | It was the rule until 0.5.0 (63165c06). It foresaw 96% of DuckDB's blocks, but left the other predictors running, and didn't help one stream that reads group after group. Removed. |
| Read the footer when the file is opened | Not built. Every other file would pay a round trip, and a lost last block would fail or delay reads that don't need it. |
| **Take it from the program's own reads, or from the cache** | Kept. DuckDB keeps footers and never reads them again, so a name that ends in `.parquet` also has the footer hinted. |
| Fetch the rest of a chunk as demand | Not built. Nobody waits for it yet, so it must take its share as a prefetch. |
| Guess the next file | Not built. Eight threads already have eight groups under way, and the main job's node is short of cores, not of requests. It should help on a long path. |

## What it gained

One round of the main job's queries through the mount, with the node on four cores, over loopback. Single runs beside other work, whose times differ by 10% from run to run, so trust the bytes.

| | MB | of them DuckDB's | seconds |
|---|---|---|---|
| 0.5.0 | 750 | 302 | 4.1 |
| 0.5.0 with prefetching off | 654 | 248 | 4.8, with no polling |
| This rule | 664 | 245 | 4.4 |
| With [the mount's new listeners](mount-costs.md) | 667 | 241 | 4.0 |
| The same with no hints at all | 644 | 244 | 4.2 |

So the rule ends the waste, and on four cores over loopback gains no time that I could measure. I had expected the misses to matter more. With all of the data cached, Polars and pyarrow took 1.48 and 1.50 s against 1.64 and 1.56.
The time is in [the mount's requests](mount-costs.md), which has the figures for other files.

## fsspec's own reading ahead

fsspec parsed the footer and [read the next row groups in other threads](python-glue.md). With the present read path, and without the rule above:

| in s | reading ahead | not |
|---|---|---|
| The columnar program, one run | 9.77 | 9.48 |
| One file of 48 row groups, DuckDB | 0.37, 0.31, 0.40 | 0.32, 0.33, 0.32 |
| The same, pyarrow, a group at a time | 0.73, 0.87, 1.01 | 0.78, 1.02, 1.04 |

So it is gone, though pyarrow loses 3% to 17% in that last case. It took up to 128 MiB besides the cache, four threads and 400 lines. "Drop fsspec's reading ahead of Parquet files" removes it.
The credit goes to the read path, and not to the predictors: with prefetching off the columnar program took 9.33 s.
