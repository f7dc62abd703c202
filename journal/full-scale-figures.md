# The four programs at full scale

Pooled lookups, the optimizers, kept tables and cached opens were tuned on a busy machine, mostly at a small scale. So they were measured again on a 32-core AMD EPYC virtual machine that ran nothing else.
With the same calls, the programs are 1.5, 2.0, 2.3 and 5.7 times as fast as at aca604e. **None is as fast as its best alternative.** [figures-of-0.3.0](figures-of-0.3.0.md) sets the figures against their targets.

## Method

The old code is aca604e, and the new is 16d27dae. They took turns three times at `./dev bench --runs 1 --seed 2027`, the old first and with `--stores fairfetch`. Nothing was pinned to cores, and no result was wrong. Runs are listed in order.

- The host disturbed the new code's second turn, in which the cores waited for it for 211 s in all, the old code's third (10 s), and the second run on 32 servers (83 s). In the others they waited for under 1.5 s.
- The graph program now runs BFS and PageRank on four threads in every store, so part of its gain is the program's own.
- The turns took longer than planned, so `--files`, the rows and the strings ran only once, and that entry has those runs. The third run on 32 servers, the graph with a delay, serving beside trainers, the rows, the strings and the catalog ran on a second machine of the same kind.

## Four servers, at full scale

| program | store | seconds | CPU seconds | p99, ms |
|---|---|---|---|---|
| training, 3.41 GB | fairfetch | 12.90, 11.54, 11.68 | 104.1, 93.1, 93.6 | |
| | fairfetch-best | 14.40, 24.53, 15.22 | 99.2, 149.9, 100.8 | |
| | fairfetch at aca604e | 17.56, 15.17, 23.28 | 229.5, 200.2, 293.4 | |
| | parameter-server | 2.61, 3.58, 2.48 | 17.1, 22.6, 17.1 | |
| | local | 3.31, 3.46, 4.01 | 12.8, 13.7, 14.9 | |
| | local-best | 1.77, 1.64, 1.74 | 6.9, 6.5, 6.8 | |
| serving, 3.36 GB | fairfetch | 7.10, 15.71, 7.52 | 102.1, 194.9, 109.2 | 12.95, 31.84, 13.45 |
| | fairfetch-best | 4.78, 7.74, 5.14 | 52.2, 72.3, 53.5 | 10.13, 15.05, 10.73 |
| | fairfetch at aca604e | 14.76, 12.24, 17.81 | 218.6, 187.4, 268.3 | 17.43, 15.15, 22.71 |
| | parameter-server | 3.12, 5.50, 3.16 | 14.8, 24.7, 14.7 | 6.71, 11.34, 6.66 |
| | valkey | 5.39, 7.08, 5.11 | 50.8, 67.8, 48.4 | 10.67, 13.64, 10.37 |
| | local | 2.70, 4.98, 2.70 | 10.0, 18.7, 10.2 | 4.32, 7.44, 4.39 |
| | local-best | 1.58, 3.06, 2.03 | 6.1, 10.3, 7.2 | 2.91, 5.29, 3.62 |
| graph, 1.53 GB | fairfetch | 5.59, 8.93, 5.45 | 37.0, 53.8, 36.3 | |
| | fairfetch-best | 3.27, 4.66, 2.94 | 28.3, 37.5, 26.2 | |
| | fairfetch at aca604e | 11.39, 13.00, 19.14 | 115.4, 123.0, 160.0 | |
| | parameter-server | 2.66, 4.82, 2.48 | 7.7, 13.9, 7.3 | |
| | local | 2.68, 5.29, 2.81 | 4.2, 8.8, 4.4 | |
| | local-best | 1.34, 2.36, 1.32 | 4.3, 8.1, 4.3 | |
| columnar, 1.55 GB | fairfetch | 10.30, 18.19, 9.50 | 68.4, 108.7, 63.6 | |
| | fairfetch-best | 11.57, 22.05, 10.74 | 102.7, 179.5, 96.6 | |
| | fairfetch at aca604e | 58.77, 58.50, 63.32 | 291.5, 288.0, 301.8 | |
| | nginx | 7.35, 12.09, 6.91 | 40.2, 61.9, 37.4 | |
| | fsspec | 7.62, 12.73, 7.29 | 36.0, 55.8, 34.4 | |
| | local | 4.18, 6.48, 4.04 | 28.0, 42.8, 27.6 | |

## 32 servers, at a quarter of the scale

| program | store | seconds | CPU seconds | p99, ms |
|---|---|---|---|---|
| training | fairfetch | 1.11, 1.38, 1.60 | 9.5, 11.3, 12.4 | |
| | fairfetch-best | 1.15, 1.35, 1.27 | 11.5, 13.7, 13.4 | |
| | parameter-server | 0.22, 0.27, 0.24 | 1.9, 2.0, 1.9 | |
| | local-best | 0.20, 0.22, 0.76 | 0.8, 0.8, 2.9 | |
| serving | fairfetch | 2.02, 4.08, 2.89 | 27.3, 33.7, 30.7 | 12.39, 20.65, 15.52 |
| | fairfetch-best | 1.13, 1.65, 1.41 | 7.6, 10.9, 9.0 | 8.25, 11.78, 9.92 |
| | parameter-server | 1.11, 1.50, 1.25 | 5.7, 7.5, 6.6 | 7.34, 9.29, 7.86 |
| | valkey | 1.24, 4.67, 1.56 | 9.3, 116.2, 10.8 | 7.89, 52.17, 9.60 |
| | local-best | 0.41, 0.52, 0.53 | 1.5, 1.9, 1.7 | 2.86, 3.66, 3.60 |
| graph | fairfetch | 1.41, 1.66, 1.71 | 7.2, 8.0, 8.1 | |
| | fairfetch-best | 0.97, 1.34, 1.17 | 7.2, 8.7, 7.9 | |
| | parameter-server | 0.71, 1.00, 0.75 | 2.1, 2.5, 2.1 | |
| | local-best | 0.31, 0.39, 0.33 | 0.9, 1.2, 1.0 | |

## Parts

| seconds: `fairfetch-best`; `local-best` | 4 servers | 32 servers | a quarter of the scale, 5% local, 50 µs each way |
|---|---|---|---|
| Sampling | 1.77, 2.35, 1.61; 0.60, 0.88, 0.58 | 0.51, 0.78, 0.60; 0.11, 0.13, 0.11 | 0.60, 0.63, 0.61; 0.14, 0.13, 0.10 |
| Uniform walks | 0.32, 0.18, 0.32; 0.08, 0.10, 0.07 | 0.12, 0.17, 0.15; 0.02, 0.03, 0.02 | 0.17, 0.19, 0.18; 0.03, 0.02, 0.02 |
| Weighted walks | 0.35, 0.50, 0.32; 0.11, 0.15, 0.13 | 0.09, 0.11, 0.11; 0.03, 0.04, 0.03 | 0.18, 0.18, 0.18; 0.03, 0.03, 0.03 |
| node2vec | 0.21, 0.30, 0.19; 0.08, 0.12, 0.10 | 0.12, 0.12, 0.16; 0.04, 0.05, 0.04 | 0.26, 0.27, 0.24; 0.05, 0.06, 0.04 |
| The optimizer's steps | 9.79, 17.49, 10.84; 0.51, 0.50, 0.54 | 0.38, 0.46, 0.42; 0.04, 0.04, 0.04 | |
| Training's checkpoint | 2.11, 3.15, 1.76; 0.22, 0.22, 0.24 | 0.48, 0.54, 0.55; 0.07, 0.08, 0.63 | |

- Polars took 5.72, 11.21 and 5.43 s through the mount, and 3.43, 5.59 and 3.26 on nginx. The run of `--files` gave a ratio of 1.77 for that, 2.50 for the mount over local files, and 1.34 for fsspec.
- Serving's p99 was 8.00, 9.79 and 8.46 ms alone, and 14.29, 14.13 and 14.03 beside two trainers. Its p50 was 1.14, 1.47 and 1.25 ms, and 3.49, 3.29 and 3.30.

## What was unexpected

No cause was sought for any of these.

- Training with the optimizer at the servers is slower than with a read and two adds for each table, in all three runs at full scale.
- The mount did worse than on 16 cores of the busy machine: Polars took 1.7 times nginx's time and not 0.78, and one large file came at 32% of the link and not 69%.
- `catalog_load 4 250000 900` had not made its million files when it was stopped after 210 s. At the rate for 128,000 files, that would take 127 s.

## Earlier figures, from 16 cores of the busy machine

Three runs of `./dev bench --files --seed 2027`:

| measure | runs | target |
|---|---|---|
| Through the mount, over local files | 2.16, 2.21, 2.41 | 1.5: **missed** |
| The same with 50 µs of delay each way, over none | 1.00, 1.09, 1.18 | 1.15: met in two runs |
| Through fsspec, over local files through fsspec | 1.32, 1.33, 1.41 | 1.25: **missed** |
| Polars through the mount, over nginx | 0.67, 0.78, 0.82 | 0.9: met |
| One thread reads a file of 2 GiB through the mount, of an emulated 25 Gb/s link | 68%, 69%, 70% | 90%: **missed** |
| `put` of 10,000 files of 64 KB | 1.8, 1.9, 2.2 s | 5 s: met |

The graph's calls with a warm cache, at a quarter of the scale, as medians of three:

| call, on one thread | ndarrays, ms | over that, with 25% local | the same on 32 servers | 5% local, and 50 µs each way | pyg-lib 0.4 on a local graph, ms |
|---|---|---|---|---|---|
| A sample from 1,024 seeds, with fanouts of 15, 10 and 5 | 14 | 1.3 | 1.4 | 4.9 | 118 |
| The same with its 400-byte features | 37 | 2.8 | 3.1 | 3.8 | |
| 32,768 walks of 20 steps | 26 | 1.3 | 1.4 | 4.6 | 190 |
| The same by weight | 90 | 3.1 | 3.1 | 3.4 | |
| The same with `p=2, q=0.5` | 115 | 2.4 | 3.2 | 4.0 | |
| The neighbours of 16,384 vertices | 1.3 | 1.2 | 1.3 | 2.6 | |

With a quarter local, 1,024 strings took 1.6 times Arrow's time as a list and 8.4 times as an array, in one run on 32 servers.
