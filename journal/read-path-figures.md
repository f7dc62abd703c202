# What the new read path gained

The read path was tuned on a busy machine, so its gains were measured again on a 32-core AMD EPYC virtual machine that ran nothing else.
Three of the four whole programs got faster, and all four use less CPU. **None is as fast as its best alternative, and of the eleven targets for reads that were measured, only one is met.**

## Method

The old code is aca604e, and the new is 6b98029. They took turns three times, the old first, with no warm-up and no pinning to cores. A turn ran these, one program at a time:

    ./dev bench --runs 1 --seed 2027 --scale 0.25 --programs training serving graph --stores fairfetch fairfetch-best parameter-server
    ./dev bench --runs 1 --seed 2027 --scale 0.1 --programs columnar
    tools/rows/targets.py --row-bytes 128 --kinds sealed --seed 2027 --rows 500000    # in the new code only

No command failed, and no result was wrong. Every run is below, in order.

- The scales are small to save time, so these figures can't be compared with [those at full scale](whole-programs.md).
- The host disturbed the first pair of turns: the machine's cores waited for it for 26 and 59 s in all, against 0.6 s at most in the later turns.
- The new code is from before de494aa, which gives a server's prefetch threads a core each. Its effect on these figures was not measured.

## Whole programs

| program | store | old, seconds | new, seconds | old, CPU seconds | new, CPU seconds |
|---|---|---|---|---|---|
| training | fairfetch | 2.22, 1.74, 2.08 | 1.49, 1.47, 1.44 | 25.5, 23.4, 27.0 | 12.7, 12.6, 12.2 |
| | parameter server | 0.75, 0.25, 0.28 | 0.27, 0.28, 0.27 | 3.0, 1.4, 1.6 | 1.4, 1.5, 1.4 |
| serving | fairfetch | 3.92, 3.21, 4.16 | 3.03, 3.01, 3.21 | 58.8, 49.6, 63.0 | 43.1, 43.0, 45.8 |
| | with all tables in one call | | 2.47, 1.72, 1.57 | | 19.7, 15.5, 14.7 |
| | parameter server | 0.97, 0.84, 0.94 | 1.17, 1.05, 0.85 | 4.0, 3.8, 4.1 | 5.1, 4.6, 3.9 |
| graph | fairfetch | 6.95, 3.62, 3.93 | 10.41, 4.21, 3.76 | 46.7, 36.1, 38.9 | 25.5, 16.4, 14.3 |
| | with the compiled kernels | 1.97, 1.14, 1.23 | 1.36, 1.18, 1.03 | 14.6, 11.0, 11.6 | 7.7, 7.0, 6.3 |
| | parameter server | 1.18, 0.83, 0.92 | 1.15, 0.99, 0.73 | 1.9, 1.5, 1.5 | 1.9, 1.7, 1.3 |
| columnar | fairfetch | 7.26, 6.60, 7.00 | 2.10, 2.13, 1.95 | 33.1, 31.5, 33.6 | 9.7, 9.9, 9.1 |
| | through the mount | | 2.62, 2.40, 2.62 | | 19.9, 17.6, 18.6 |
| | nginx | 1.02, 1.09, 1.11 | 1.25, 1.08, 1.02 | 4.2, 4.2, 4.7 | 4.6, 4.1, 4.3 |
| | local files through fsspec | 1.16, 1.22, 1.32 | 1.54, 1.25, 1.29 | 3.9, 3.9, 4.3 | 4.8, 3.9, 4.1 |
| | local memory | 0.51, 0.53, 0.60 | 0.53, 0.58, 0.55 | 2.6, 2.8, 3.0 | 2.8, 3.0, 2.8 |

| part, on fairfetch | old | new |
|---|---|---|
| Training's forward passes, s | 0.34, 0.32, 0.38 | 0.33, 0.30, 0.31 |
| Its backward passes, s | 0.88, 0.70, 0.85 | 0.82, 0.78, 0.78 |
| Its checkpoint, s | 1.01, 0.73, 0.86 | 0.38, 0.42, 0.39 |
| Serving's p50, ms | 6.18, 5.34, 6.70 | 4.28, 4.11, 4.70 |
| Its p99, ms | 17.7, 15.4, 19.2 | 15.5, 14.7, 16.6 |
| Graph sampling, s | 2.39, 1.42, 1.57 | 2.83, 1.10, 0.91 |
| Weighted walks, s | 1.02, 0.34, 0.39 | 1.47, 0.43, 0.45 |
| node2vec, s | 1.58, 0.82, 0.83 | 3.05, 1.04, 0.96 |
| BFS, s | 0.59, 0.44, 0.43 | 1.24, 0.85, 0.84 |
| Columnar scans, s | 2.47, 2.33, 2.35 | 0.95, 0.96, 0.87 |
| Point queries, s | 3.33, 2.95, 3.17 | 0.50, 0.51, 0.49 |

- Most of training's gain is in its checkpoint. Its steps take about as long as before.
- The graph program gained no time. Sampling got faster in the undisturbed turns, but **BFS takes twice as long**, and weighted and node2vec walks are slower, in all three pairs. The cause was not sought.
- The mount is the columnar program's `fairfetch-best`, but at this scale it is slower than the plain variant, at twice the CPU.

## Reads against their targets

Each figure is fairfetch's time over the peer's in the same run. Rows of 512 bytes and writable regions were not run.

| time | geometric mean of the cases | worst case | target |
|---|---|---|---|
| Batches of 256 or more from one thread, over memcached | 0.67, 0.55, 0.56 | 1.23, 0.85, 0.96 | 0.45 |
| The same, over bare TCP | 2.08, 1.83, 1.91 | 3.69, 2.90, 2.88 | 1.2; worst 1.5 |
| From four threads, over memcached | 0.71, 0.62, 0.63 | 1.31, 1.01, 0.91 | 0.35 |
| The same, over bare TCP | 2.21, 1.73, 1.92 | 3.80, 2.59, 2.82 | 1.2; worst 1.5 |
| CPU for those batches, over memcached | 0.67, 0.60, 0.65 | 1.27, 1.20, 1.25 | 0.5 |
| Batches of 16 from four threads, over memcached | 1.13, 1.17, 1.10 | 1.40, 1.42, 1.38 | 0.85 |
| One miss, over bare TCP | 1.99, 1.33, 1.44 | | 1.6 |
| All hits, over local memory | 1.99, 2.26, 2.36 | 2.61, 3.51, 3.79 | 1.6; worst 2.2 |
| A hinted job, over local memory | 1.72, 1.67, 1.72 | 2.17, 2.05, 2.17 | 1.25 |
| One thread's scan, over memcached | 0.92, 0.90, 0.85 | 1.38, 1.54, 1.44 | 0.5 |
| CPU for the scan, over memcached | 1.83, 1.72, 1.69 | 2.46, 2.51, 2.36 | 0.7 |
