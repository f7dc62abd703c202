# Learning a query's columns

With the predictors on, the columnar program took 10.1 s through the mount, and with them off 9.4 s. The stride source learns its odds for each region, and a file has only two row groups. The others match exact addresses or jumps, and compressed columns vary in length.

A log of the mount's reads showed what there is to learn. DuckDB opens the file anew for each row group, and reads its columns side by side, 100 KB at a time, with a miss for each. Polars and pyarrow read the footer, and then ask for all their columns at once.

**The rule.** For each stream, note the runs of blocks that it reads, counted from its first. A new stream is expected to do as the median of the last 16 did, by size. The median is whole although the latest are unfinished, and
follows a new query after a few files. Its chance is the part of it that the larger ones read too, and must clear the arbiter's price. It sits outside the arbiter, which shows the sources only the ends of a long read.

| the logs, replayed | blocks foreseen | guesses used |
|---|---|---|
| DuckDB | 96% | 99% |
| pyarrow | 95% | 97% |
| Polars | 51% | 87% |

I expected pyarrow to gain as much as DuckDB. It gained nothing: its reads come right behind the guesses. In single runs, Polars went from 2.56 to 3.29 s and pyarrow from 3.13 to 3.45 s, and with 50 µs of delay from 2.43 to 2.65 and from 3.16 to 3.21.
So a stream that begins in a file's last 128 KB is now left alone. That first form was not committed. In that run DuckDB gained nothing either without delay (2.89 and 3.12 s). The final form, in alternating clusters of two runs each:

| DuckDB through the mount, in s | without | with |
|---|---|---|
| no delay | 3.77, 3.24; 3.69, 3.36 | 3.03, 2.24; 3.18, 2.68 |
| 50 µs each way | 4.05, 3.30 | 3.11, 2.59; 3.07, 2.65 |

It doesn't help one stream that reads row group after row group.

## fsspec's own reading ahead

fsspec parsed the footer and [read the next row groups in other threads](python-glue.md). With the present read path, and without the rule above:

| in s | reading ahead | not |
|---|---|---|
| The columnar program, one run | 9.77 | 9.48 |
| One file of 48 row groups, DuckDB | 0.37, 0.31, 0.40 | 0.32, 0.33, 0.32 |
| The same, pyarrow, a group at a time | 0.73, 0.87, 1.01 | 0.78, 1.02, 1.04 |

So it is gone, though pyarrow loses 3% to 17% in that last case. It took up to 128 MiB besides the cache, four threads and 400 lines. "Drop fsspec's reading ahead of Parquet files" removes it.
The credit goes to the read path, and not to the predictors: with prefetching off the columnar program took 9.33 s.
