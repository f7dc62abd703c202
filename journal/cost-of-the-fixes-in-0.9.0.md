# What the fixes of 0.9.0 cost

Each bug's file has its own cost. This page has the times that were taken on an idle machine.

## Graphs and fsspec

ef82b80f and 33be0cc8 took turns, four runs each after a warm-up, on 32 cores of an AMD EPYC, with three servers. The graph has 8 million edges whose sources follow Zipf's law, and 500,000 vertices with 64 features. Every batch's rows were checked. Times are in seconds, as the median and the range.

| work | before | after | |
|---|---|---|---|
| `from_edges` with weights | 1.52 (1.48 to 1.58) | 1.55 (1.51 to 1.69) | within the range |
| `from_edges` without | 0.80 (0.77 to 0.82) | 0.79 (0.78 to 0.84) | the same |
| 3,000 batches of 4 seeds | 2.29 (2.19 to 2.38) | 2.39 (2.24 to 2.54) | 4% more, at the range's edge |
| 150 batches of 2,000 seeds | 1.84 (1.66 to 1.95) | 1.80 (1.61 to 1.83) | the same |
| Writing and closing 300 small files | 5.81 (5.21 to 6.07) | 5.78 (5.32 to 5.93) | the same |
| Copying their folder | 3.52 (3.45 to 4.12) | 4.43 (4.17 to 4.53) | 26% more |

The copy pays 3 ms a file for the lookups that tell whether it would replace its own source. The fix that copies optimizers' states came later, and is not in these figures.

## Not yet measured

The main job has not been timed since these fixes. Its queries write their results through the mount, where DuckDB's lock on each new file now takes commits: on a busy machine a small `COPY` went from 52 to about 100 ms.

## What the fixes broke

Independent testing of the fixes found 48 bugs, and 27 of those were new since 0.8.0. Most came from a fix that changed what a failure leaves behind: a lost header's length, a shard without a backup, or a finalizer's `close`. Two fixes were undone for being worse than their bugs. One made rows of a table's spare room, and the other seeded a loader's sampler anew. Each bug's file says what its fix caused.
