# The release's figures

The timed code is the commit "Refuse a library that lays shared memory out otherwise", without any later one. So it lacks the catching up after short absences, and the two changes to `memmove`.

## Method, and what failed

The steps ran in turn on a 32-core AMD EPYC virtual machine that ran nothing else. Its host did not always give it its cores: the last column is how long they waited, summed over all of them.

| step | seconds | CPU seconds | seconds that cores waited |
|---|---|---|---|
| Whole programs | 703 | 4,533 | **253** |
| The main job | 217 | 2,038 | 9 |
| Against earlier releases, three turns | 91, 92, 96 | 910, 943, 949 | 3, **17**, 5 |
| Tarnwell, three runs | 146, 145, 136 | 2,281, 2,228, 2,279 | **71, 102, 28** |
| Drills | 206 | 3,027 | **40** |
| Rows | 52 | 318 | 0.1 |
| The catalog | 269 | 2,544 | 3 |

No step was skipped, and none was repeated for a better result.

- The whole programs could not be timed on 6823144, which has no `tools/whole_programs/main.py`.
- The catalog's run reached its time limit.
- All three runs of Tarnwell, and three drills, reported a failure.
- Only the end of each step's output was kept, so most single cases of rows, the programs' phases, and the class that broke Tarnwell's p99 are not known.

## The main job

`tools/whole_programs/main.py --seed 2027 --main-job --runs 3 --scale 0.25 --gbps 4`. Each cell has the runs in order. "Off" is fairfetch without prefetching, and "only" is serving alone beside the flooder.

| ratio or error | runs | target |
|---|---|---|
| Times over the alternatives | 1.00, 1.06, 1.15 | 0.5: **missed** |
| Times over off | 0.94, 0.89, 1.09 | |
| p99 over off: the probe | 0.84, 0.97, 0.89 | 1.5: met |
| Training's misses | 0.27, 0.80, 0.83 | met |
| Serving's misses | 0.30, 0.73, 0.76 | met |
| The graph's misses | 0.66, 0.66, 0.78 | met |
| The columnar program's misses | 0.76, 0.56, 0.94 | met |
| Requests | 0.49, 0.89, 0.92 | met |
| Only serving, p99 over Valkey's | 0.63, 0.68, 0.68 | |
| Worst share error | 9.6%, **52.7%**, **13.9%** | 10%: **broken** in 187 of 3,709 windows; 51 more were too coarse |

The two sides don't carry the same load: fairfetch leaves a third of the links empty, and its flooder gets under two fifths as much. No packet was lost.

| case | all CPU seconds | links full | flooder, Gb/s |
|---|---|---|---|
| fairfetch | 101, 105, 110 | 65%, 65%, 63% | 4.6, 4.8, 4.7 |
| alternatives | 46, 55, 50 | 100%, 100%, 100% | 12.2, 12.3, 12.2 |
| off | 71, 85, 76 | 36%, 30%, 34% | 0.0, 0.0, 0.0 |
| only fairfetch | 36, 36, 34 | 76%, 57%, 61% | 8.5, 5.8, 6.0 |
| only valkey | 31, 34, 34 | 100%, 100%, 100% | 13.4, 13.5, 13.5 |
| only parameter server | 15, 16, 17 | 100%, 100%, 100% | 13.3, 13.3, 13.4 |

| wait, ms | p99 | p99.9 | longest |
|---|---|---|---|
| probe fairfetch | 4.05, 4.31, 3.82 | 7.81, 7.66, 7.40 | 12.10, 11.93, 9.46 |
| probe alternatives | 5.50, 5.48, 5.46 | 7.53, 7.21, 7.99 | 9.73, 8.53, 9.59 |
| probe off | 4.81, 4.46, 4.27 | 7.77, 7.93, 7.37 | 10.60, 13.01, 11.04 |
| request fairfetch | 13.94, 23.40, 23.66 | 16.82, 44.36, 32.18 | 17.99, 51.13, 35.78 |
| request alternatives | 21.22, 22.27, 22.19 | 27.27, 29.11, 30.77 | 29.09, 30.70, 44.36 |
| request off | 28.40, 26.34, 25.83 | 39.58, 45.87, 38.92 | 56.73, 57.64, 76.76 |
| request only fairfetch | 11.84, 13.09, 12.60 | 14.75, 15.30, 15.20 | 17.78, 16.93, 15.77 |
| request only valkey | 18.69, 19.29, 18.51 | 22.31, 24.55, 24.24 | 25.01, 28.86, 29.79 |
| request only parameter server | 17.68, 17.59, 17.61 | 20.84, 20.46, 22.19 | 22.85, 21.99, 32.43 |

| job | seconds | own CPU seconds | GB in, out | prefetched |
|---|---|---|---|---|
| training fairfetch | 2.08, 2.44, 2.54 | 1.9 | 0.27, 0.31 | 0% |
| training parameter server | 1.16, 1.22, 1.28 | 0.8 | 0.27, 0.27 |  |
| training off | 2.23, 2.28, 2.12 | 2.3 | 0.27, 0.31 | 0% |
| serving fairfetch | 1.93, 2.19, 2.39 | 6.8 | 0.57, 0.03 | 0% |
| serving parameter server | 3.04, 3.15, 3.09 | 5.5 | 0.65, 0.01 |  |
| serving off | 2.17, 2.62, 2.19 | 7.0 | 0.57, 0.03 | 0% |
| graph fairfetch | 2.35, 2.72, 3.05 | 5.2 | 0.87, 0.04 | 0% |
| graph parameter server | 2.17, 2.35, 2.21 | 2.0 | 0.49, 0.02 |  |
| graph off | 2.61, 3.53, 2.90 | 5.5 | 0.83, 0.04 | 0% |
| columnar fairfetch | 4.08, 4.09, 4.22 | 9.4 | 0.83, 0.01 | 34% |
| columnar nginx | 5.00, 5.29, 5.14 | 13.3 | 0.78, 0.00 |  |
| columnar off | 3.82, 4.56, 4.03 | 9.0 | 0.74, 0.01 | 1% |

## Whole programs

`tools/whole_programs/main.py --seed 2027 --runs 3`: the median, with the other two runs in brackets. The host disturbed this step, and the graph program's runs differ by up to three times, so small changes from [the earlier figures](full-scale-figures.md) mean nothing.
The training program ends with its snapshot, and so doesn't pay for copying the blocks that it shares.

| program | store | seconds | CPU seconds | p99, ms |
|---|---|---|---|---|
| training, 3.41 GB | **fairfetch** | 14.17 (13.13-14.40) | 110.1 (99.1-112.2) | |
| | **fairfetch-best** | 13.21 (12.16-16.26) | 89.2 (84.9-113.7) | |
| | parameter-server | 2.88 (2.51-3.20) | 19.5 (16.7-19.9) | |
| | local | 5.20 (4.90-5.80) | 19.5 (18.7-22.8) | |
| | local-best | 2.29 (2.01-2.31) | 8.9 (7.6-9.0) | |
| serving, 3.36 GB | **fairfetch** | 8.82 (5.11-9.32) | 119.3 (70.8-125.1) | 16.58 (9.34-19.51) |
| | **fairfetch-best** | 5.68 (3.77-5.73) | 64.5 (48.2-66.6) | 11.55 (8.13-11.86) |
| | parameter-server | 3.97 (3.43-4.40) | 19.0 (16.2-20.5) | 8.40 (7.48-9.02) |
| | valkey | 6.12 (5.40-6.35) | 59.0 (51.6-60.3) | 12.00 (10.67-12.20) |
| | local | 3.69 (2.79-4.34) | 14.2 (10.1-15.9) | 5.41 (4.16-5.85) |
| | local-best | 2.25 (1.55-2.32) | 8.3 (6.0-8.7) | 3.96 (2.87-4.00) |
| graph, 1.53 GB | **fairfetch** | 9.10 (5.36-9.14) | 44.9 (34.3-46.1) | |
| | **fairfetch-best** | 3.43 (3.14-9.15) | 26.9 (26.0-45.6) | |
| | parameter-server | 2.98 (2.55-4.98) | 8.8 (7.5-12.3) | |
| | local | 2.82 (2.63-4.59) | 4.7 (4.2-7.8) | |
| | local-best | 1.69 (1.15-2.24) | 5.8 (3.7-7.5) | |
| columnar, 1.55 GB | **fairfetch** | 10.58 (10.42-11.47) | 71.7 (66.5-73.3) | |
| | **fairfetch-best** | 7.47 (7.36-7.83) | 87.1 (86.0-91.3) | |
| | fsspec | 8.33 (7.92-8.52) | 39.2 (36.4-39.3) | |
| | nginx | 7.44 (7.29-7.54) | 41.2 (40.8-41.4) | |
| | local | 4.35 (4.15-5.89) | 30.4 (29.2-37.0) | |

Only the columnar program through the mount is clearly faster than before, when it took 11.57 s (10.74-22.05). Plain training's three runs were all slower than its earlier three (11.54-12.90).

At `--scale 0.25 --stores fairfetch`, with nothing to compare them to:

| program | seconds | CPU seconds | p99, ms |
|---|---|---|---|
| training | 1.09, 1.08, 1.23 | 10.4, 9.8, 10.3 | |
| serving | 1.87, 1.74, 1.97 | 25.5, 24.2, 27.5 | 12.38, 11.82, 14.17 |
| graph | 1.55, 1.50, 1.77 | 7.5, 7.1, 8.3 | |
| columnar | 3.24, 3.00, 3.54 | 18.1, 17.0, 20.0 | |

## Against earlier releases

`fairfetch bench scenarios/reporting.toml --at-once 4`, each build with its own copy of the scenario, in three turns of 0b60263, 6823144 and the present code. No read was wrong.

**Jobs that read blocks have become slower.** They take 1.39, 1.73 and 1.26 times as long as on 6823144, and 1.16, 1.53 and 1.07 times as long as on 0b60263. The host disturbed the second turn, but hardly the others. These runs don't show the cause.

| ms | 0b60263 | 6823144 | now |
|---|---|---|---|
| **Geometric mean** | 1583, 1562, 1707 | 1322, 1385, 1450 | 1842, 2395, 1825 |
| `sssp` | 1631, 1818, 2080 | 1334, 1312, 1387 | 1563, 2139, 1613 |
| `components` | 376, 496, 519 | 280, 351, 318 | 544, 1003, 565 |
| `grid_rank` | 943, 892, 1087 | 480, 497, 580 | 1078, 1597, 1245 |
| `propagate` | 1640, 1414, 1634 | 1490, 1475, 1560 | 1684, 2106, 1712 |
| `walk` | 2886, 2614, 2908 | 3277, 3009, 3183 | 3119, 3270, 3030 |
| `hashed` | 3903, 3801, 3860 | 3808, 3686, 4063 | 4160, 4520, 4002 |
| `shuffled_epochs` | 2774, 2328, 2540 | 2020, 2013, 2321 | 3902, 4787, 3786 |
| `histories` | 2853, 3100, 3296 | 2916, 3083, 3195 | 3540, 4183, 3657 |
| `ivf_rerank` | 2042, 1796, 2116 | 1886, 1983, 1912 | 2464, 3127, 2469 |
| `vector_graph` | 3439, 2997, 3169 | 2998, 3204, 3358 | 3290, 3820, 3268 |
| `row_groups` | 901, 933, 1013 | 700, 800, 836 | 1271, 2221, 1340 |
| `hash_join` | 948, 1230, 1310 | 663, 738, 840 | 765, 1054, 790 |
| `merge_runs` | 393, 434, 365 | 309, 312, 371 | 480, 737, 394 |
| `matrix_tiles` | 1089, 852, 1233 | 779, 903, 823 | 1471, 1875, 1472 |
| `btree_ranges` | 1401, 1458, 1531 | 1274, 1280, 1352 | 2413, 3500, 2262 |
| `misleading` | 3605, 3095, 3181 | 3071, 3261, 3223 | 3453, 3670, 3063 |
| `noise` | 2243, 2334, 2519 | 2367, 2491, 2419 | 2515, 2653, 2460 |

## Tarnwell

`fairfetch bench scenarios/tarnwell-scaled.toml --promises --stop-after 30`. No block was lost, and no access refused.

| run | wrong reads | p99 ratio: worst, median | worst share error | speed-up over off |
|---|---|---|---|---|
| 1 | 0 of 10,742,879 | **3.00**, 0.95 | 8.14% | 1.11 |
| 2 | 0 of 10,358,631 | 1.32, 0.93 | **25.55%** | 1.13 |
| 3 | 0 of 11,189,917 | 1.46, 0.88 | **14.71%** | 1.18 |

In the first and third runs, a read took 3.9 s.

## Drills

`tools/repeat_drills.py`, once for each of ten cases, at their default rates. `withheld` is in cores. `throttle` and `healthy` kept p99 and shares, and filled under 90% of the link. `kill` broke all three, while the host withheld more than a core.
`flood split`, `flood reconnect`, `share 2` and `path drops` were not run. They held on an earlier build.

    flood:plain held: Gb/s 12.5, p99 1.08, control 1.02, link 0.973, withheld 0.0166, us 129 to 139, p99.9 191, longest 1325
    flood:demand held: Gb/s 8.33, p99 1.37, control 1.02, link 0.961, withheld 0.238, us 170 to 234, p99.9 891, longest 2654
    share:30 held: Gb/s 25, share 0.0127, link 0.919, withheld 0.00454
    share:900 held: Gb/s 12.5, share 0.0948, link 0.958, withheld 0.00227
    shrink:throttle BROKEN: Gb/s 25, p99 1.22, control 1.13, share 0.000224, link 0.833, withheld 0.00547, us 103 to 126, p99.9 170, longest 274
    shrink:kill BROKEN: Gb/s 25, p99 1.85, control 1.03, share 0.539, link 0.394, withheld 1.13, us 1290 to 2384, p99.9 6046, longest 8978
    path:healthy BROKEN: Gb/s 25, p99 1.21, control 1.03, share 0.0115, link 0.889, withheld 0.00264, us 102 to 123, p99.9 182, longest 1956
    path:slow held: Gb/s 25, p99 1.25, control 1, share 0.0104, link 0.952, withheld 0.0222, us 127 to 159, p99.9 2400, longest 4579
    incast:one-server held: Gb/s 8.33, p99 0.794, control 0.751, link 0.965, withheld 0.107, us 468 to 372, p99.9 1018, longest 2294
    incast:one-node held: Gb/s 8.33, p99 1.03, control 0.964, link 0.85, withheld 0.0226, us 230 to 236, p99.9 653, longest 1003

## Rows

`tools/rows/targets.py --row-bytes 128 --kinds sealed --seed 2027 --rows 500000`, once, undisturbed. One miss had met its target in the run before, at 1.43.

| time | over | mean | worst case | target |
|---|---|---|---|---|
| Batches of 256 or more, from one thread | memcached | 0.60 | 1.22 | 0.45: **missed** |
| | bare TCP | 1.90 | 3.54 | 1.2, and 1.5 at worst: **missed** |
| The same, from four threads | memcached | 0.61 | 0.93 | 0.35: **missed** |
| | bare TCP | 1.76 | 2.40 | 1.2, and 1.5 at worst: **missed** |
| CPU for those batches | memcached | 0.67 | 1.39 | 0.5: **missed** |
| Batches of 16, from four threads | memcached | 0.95 | 1.07 | 0.85: **missed** |
| One miss, p50 | bare TCP | 2.12 | | 1.6: **missed** |
| All hits | local memory | 2.17 | 2.82 | 1.6, and 2.2 at worst: **missed** |
| A hinted job that computes for 200 ns a row | local memory | 1.95 | 2.54 | 1.25: **missed** |
| One thread's scan | memcached | 0.93 | 1.51 | 0.5: **missed** |
| CPU for the scan | memcached | 1.94 | 2.82 | 0.7: **missed** |

## The catalog

`catalog_load 4 250000 900`, once. It was stopped after these lines:

     the idle agent is sent 3152 bytes a second
    files made, written and sealed, in batches: 1000000 in 163.22 s, 6127 a second
     each copy takes 6002 bytes of a server
    names listed: 250000 in 1.38 s, 180759 a second
     the idle agent is sent 2389 bytes a second
    first opens, in batches: 128000 in 1.28 s, 99654 a second
    a first open: median 3774 us, p99 8298
    opening again: median 107 us, p99 552
    900 jobs attach and open one by one: 900000 in 60.57 s, 14859 a second

Each 100,000 files took 15.2 to 17.5 s to make.
