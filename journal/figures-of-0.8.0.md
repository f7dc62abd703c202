# The figures of release 0.8.0

**The main job is no faster than in 0.7.0: 0.75 to 0.81 of the alternatives' time, against 0.74 to 0.79.** Training gained a tenth, and the graph lost a twentieth. The flooder gets 15% less, so the links are emptier. Block jobs take three quarters of 0.4.0's time, and are nearly back at that of 6823144.

All are real processes of commit 858ac0f8, with seed 2027, on two otherwise idle 32-core AMD EPYC virtual machines: one for the main job's three runs and the special seeds, and one for the rest. Every answer was checked, none was wrong, and no run is left out.
The later fixes to the mount's conflicts and to drains were not timed. [The manual](../docs/reference/performance.md) has the targets, and [the profile](where-the-time-goes.md#255-separate-virtual-machines) has the runs on 255 machines.

## The main job

    sudo ./dev bench --main-job --together --timeline --runs 1 --stores fairfetch alternatives off --seed 2027

Three runs took turns with three of 0.7.0 (c5affe9c), which ran only fairfetch's side. So its ratios are over the alternatives of the run before it.

| seconds | 0.8.0 | 0.7.0 | alternative | prefetching off |
|---|---|---|---|---|
| training | 11.73, 11.93, 11.61 | 13.24, 12.63, 13.09 | 10.42, 9.42, 9.47 | 8.94, 9.33, 9.17 |
| serving | 8.90, 8.51, 8.15 | 8.71, 8.20, 8.82 | 11.44, 11.46, 11.43 | 7.77, 7.94, 7.75 |
| graph | 6.35, 4.95, 5.11 | 5.03, 4.71, 4.85 | 10.55, 10.49, 10.21 | 4.63, 4.70, 4.64 |
| columnar | 9.18, 8.52, 8.15 | 8.31, 7.73, 8.75 | 11.33, 11.20, 11.37 | 7.55, 8.09, 7.62 |
| **Over the alternatives', geometric mean** | **0.81, 0.76, 0.75** | 0.76, 0.74, 0.79 | | |
| The worst program's, which is training | 1.13, 1.27, 1.23 | 1.27, 1.34, 1.38 | | |
| Core-seconds that the host withheld | 11.3, 4.0, 0.7 | 1.3, 0.5, 5.7 | 0.2, 0.2, 0.2 | 0.3, 0.2, 0.1 |
| CPU seconds of all processes | 225, 221, 219 | 238, 227, 238 | 112, 108, 109 | 136, 141, 137 |
| Of those, the servers' and the flooder's | 81, 51 | 85, 60 | 28, 16 | 56, 0 |
| Links full, % | 73, 73, 75 | 77, 79, 77 | 100, 100, 99 | 43, 42, 42 |
| The flooder's Gb/s | 6.0, 6.2, 6.3 | 7.3, 7.3, 7.1 | 8.9, 8.9, 8.8 | |
| Times that it ran dry | 0, 3, 0 | 0, 0, 0 | | |
| Worst share error, % | 2.2, 2.7, 1.6 | 1.2, 1.2, 1.1 | | |
| The probe's p99, ms | 3.63, 2.67, 1.88 | 2.74, 2.51, 3.15 | 4.77, 4.49, 4.53 | 1.96, 1.94, 1.93 |
| Its p99.9 | 20.6, 8.2, 6.6 | 7.1, 6.0, 7.7 | 8.9, 6.2, 6.3 | 7.0, 5.9, 6.6 |
| Its longest read | 39, 12, 11 | 18, 12, 12 | 16, 21, 10 | 14, 13, 11 |
| The bare probe's p99 | 3.27, 2.60, 2.37 | 3.74, 3.19, 3.48 | | 1.93, 2.07, 2.10 |
| Serving's requests, p99 | 15.4, 13.9, 13.9 | 13.5, 13.1, 13.7 | 21.6, 21.7, 20.7 | 13.0, 13.0, 12.3 |

The host withheld more from 0.8.0's runs, and the probe's p99 follows what was withheld in both releases. In the quietest run of each it was 1.88 ms against 2.51, which agrees with [the change to time slices](demand-first-on-cores.md), but three runs don't prove it.
The flooder's loss shows in all three runs, and was not traced. Most of the fall in CPU seconds is the flooder's own.

| p99 over that with prefetching off | runs | controls |
|---|---|---|
| The probe | **1.85**, 1.38, 0.98 | 1.01, 1.01 |
| Its runs together | 1.46 | 1.00 |
| The bare probe | 1.69, 1.26, 1.12 | 0.93, 0.98 |
| Training's misses | **1.51**, 1.35, 1.37 | 0.91, 0.99 |
| Serving's | 1.27, 1.16, 1.09 | 1.00, 0.96 |
| The graph's | 1.29, 1.36, 1.32 | 0.96, 1.01 |
| Columnar's | 1.31, 1.13, 1.10 | 0.82, 1.08 |

The probe's slow reads were 681 of 70,693 with prefetching on, and 343 of 54,921 with it off.

| MB | in | on the alternative | least, as whole rows or chunks | out | on the alternative | prefetched |
|---|---|---|---|---|---|---|
| training | 1,475 | 3,997 | 3,818 | 1,869 | 4,122 | 0% |
| serving | 1,650 | 2,381 | 1,467 | 99 | 43 | 0% |
| graph | 1,156 | 1,598 | 935 | 35 | 89 | 10% |
| columnar | 1,012 | 1,425 | 655 | 10 | 2 | 0% |

With `--flooding-nodes 0`, in one run, the programs took 8.70, 7.10, 4.50 and 7.01 s, against 10.35, 6.27, 7.52 and 6.47. That is a mean of 0.89, with serving the worst at 1.13, and 1.78 times the CPU.

Neither d7bd88e0 (release 0.4.0) nor the first working version has this benchmark. The nearest commit that has it is c89baa11, which is 0.4.0 with its first fixes. It was not run again, and [its mean was 1.64 to 1.97](figures-of-0.7.0.md#other-links).

## Block jobs

    fairfetch bench scenarios/reporting.toml --at-once 4 --length 0.35 --seed 2027 --compare off,readahead,auto

The four commits took turns, three times, and the earlier ones ran only `auto`. Each run made the same 713,957 reads. The host withheld 1.4 core-seconds at most.

| ms | `off` | `readahead` | **`auto`** | d7bd88e0 | 6823144 | first working, 0b60263 |
|---|---|---|---|---|---|---|
| **Geometric mean** | 1,374, 1,363, 1,284 | 729, 721, 706 | **496, 540, 532** | 694, 680, 710 | 483, 506, 504 | 669, 627, 631 |
| **`auto` over it** | 0.36, 0.40, 0.41 | 0.68, 0.75, 0.75 | | 0.71, 0.79, 0.75 | 1.03, 1.07, 1.06 | 0.74, 0.86, 0.84 |
| The worst job's | 0.89, 1.07, 1.03 | 1.17, 1.28, 1.12 | | 1.01, 1.11, 1.01 | 1.26, 1.40, 1.31 | 1.06, 1.17, 1.10 |
| `sssp` | 1,687, 1,818, 1,667 | 752, 665, 620 | 513, 462, 468 | 588, 661, 646 | 483, 478, 458 | 665, 657, 626 |
| `components` | 1,553, 1,591, 1,414 | 138, 160, 181 | 129, 172, 144 | 282, 283, 269 | 118, 123, 110 | 216, 239, 275 |
| `grid_rank` | 1,474, 1,397, 1,322 | 347, 345, 299 | 236, 283, 267 | 561, 617, 608 | 227, 276, 277 | 413, 470, 433 |
| `propagate` | 1,954, 1,960, 1,916 | 1,616, 1,483, 1,431 | 526, 579, 569 | 656, 657, 690 | 514, 534, 559 | 647, 654, 623 |
| `walk` | 1,154, 1,032, 987 | 1,084, 1,106, 1,108 | 984, 1,048, 1,005 | 973, 1,012, 1,105 | 1,044, 1,036, 1,010 | 938, 972, 958 |
| `hashed` | 1,463, 1,348, 1,302 | 1,427, 1,466, 1,431 | 1,301, 1,438, 1,329 | 1,369, 1,368, 1,435 | 1,395, 1,454, 1,405 | 1,543, 1,553, 1,279 |
| `shuffled_epochs` | 1,641, 1,593, 1,557 | 1,717, 1,669, 1,690 | 815, 815, 905 | 1,386, 1,470, 1,593 | 772, 785, 745 | 1,594, 820, 858 |
| `histories` | 1,482, 1,554, 1,452 | 1,636, 1,602, 1,572 | 1,079, 1,136, 1,086 | 1,274, 1,298, 1,443 | 1,066, 1,096, 1,183 | 1,018, 1,046, 1,061 |
| `ivf_rerank` | 1,110, 1,135, 1,099 | 782, 772, 758 | 621, 676, 674 | 889, 828, 883 | 667, 691, 657 | 899, 900, 914 |
| `vector_graph` | 1,232, 1,317, 1,225 | 1,267, 1,307, 1,122 | 968, 1,018, 1,054 | 1,120, 1,070, 1,214 | 1,088, 1,062, 1,073 | 995, 975, 1,063 |
| `row_groups` | 1,350, 1,389, 1,372 | 382, 366, 367 | 331, 328, 388 | 583, 486, 505 | 285, 312, 312 | 318, 511, 392 |
| `hash_join` | 1,296, 1,396, 1,280 | 258, 246, 258 | 302, 314, 289 | 471, 316, 325 | 289, 305, 260 | 671, 390, 596 |
| `merge_runs` | 1,378, 1,337, 1,231 | 303, 302, 285 | 151, 167, 172 | 195, 211, 194 | 120, 137, 153 | 191, 181, 200 |
| `matrix_tiles` | 990, 997, 897 | 963, 936, 916 | 211, 213, 211 | 332, 308, 353 | 183, 211, 207 | 293, 306, 319 |
| `btree_ranges` | 1,941, 1,764, 1,705 | 669, 670, 640 | 511, 572, 579 | 903, 860, 959 | 455, 470, 485 | 742, 567, 527 |
| `misleading` | 1,175, 1,146, 1,096 | 1,171, 1,135, 1,107 | 961, 1,135, 1,124 | 1,060, 1,105, 1,118 | 1,078, 1,028, 1,161 | 1,332, 1,315, 1,273 |
| `noise` | 960, 905, 829 | 816, 829, 886 | 762, 938, 856 | 820, 848, 861 | 829, 851, 872 | 1,122, 801, 782 |

`auto` fetched 1.26 times as much as `off` in each run. The worst p99 ratio of a job with 10,000 demand reads or more was 1.18, 1.30 and 1.27.

## Alone over loopback

    ./dev bench --stores fairfetch-best parameter-server nginx --seed 2027

The stores took turns. The earlier releases did not: their ratios are from other machines of the same kind, and 0.7.0's are of one run.

| | fairfetch, s | alternative | ratio | CPU seconds | the alternative's | ratio in 0.7.0 | at d7bd88e0 |
|---|---|---|---|---|---|---|---|
| training | 6.73, 5.77, 5.69 | 2.69, 2.27, 2.44 | 2.50, 2.54, 2.33 | 93, 81, 78 | 18, 16, 17 | 3.0 | 6.7, 5.9, 6.7 |
| serving | 4.11, 3.80, 3.57 | 3.26, 3.20, 3.29 | 1.26, 1.19, 1.09 | 29, 24, 23 | 15, 15, 15 | 1.53 | 1.6, 1.3, 1.3 |
| graph | 3.04, 3.16, 3.28 | 2.39, 2.92, 2.59 | 1.27, 1.08, 1.27 | 24, 23, 23 | 7, 8, 8 | 1.11 | 1.3, 1.3, 1.2 |
| columnar | 8.87, 8.15, 9.16 | 6.86, 7.80, 7.98 | 1.29, 1.04, 1.15 | 82, 64, 69 | 38, 43, 44 | 1.09 | 1.6, 1.6, 1.6 |

Training's steps took 3.41, 3.04 and 3.08 s, and its checkpoint 0.99, 0.79 and 0.82. Serving's requests had a p99 of 8.1, 7.8 and 6.9 ms, against 6.9, 6.8 and 7.1. Its CPU seconds were 88 in 0.7.0, [whose daemons polled for batches](polling-for-latency.md).
DuckDB took 3.4 to 4.2 s on the mount against 1.3 to 1.6 on nginx, and Polars 1.9 to 2.3 against 3.1 to 3.5.

## The drills

Each ran with `--length 0.5`, in this order. There was time to repeat only the floods. No run had a wrong read, a lost write or an error. Times are in µs, for the reader with the worst ratio.

| drill and case | Gb/s | p99 ratio (control) | p99 off, on | p99.9, longest | share error | link, % | cores withheld |
|---|---|---|---|---|---|---|---|
| `flood plain` | 25 | 1.12 (1.02) | 109, 122 | 179, 276 | | 91 | 0.00 |
| `flood eight` | 12.5 | **1.69** (1.00) | 148, 249 | 353, 459 | | 92 | 0.12 |
| `flood demand` | 12.5 | **2.66** (1.48) | 6,341, 16,843 | 23,527, 24,941 | | **62** | 2.75 |
| `share 30` | 25 | | | | 1.5% | 91 | 0.05 |
| `shrink throttle` | 25 | 1.23 (1.19) | 131, 160 | 221, 405 | 0.02% | 91 | 0.02 |
| `shrink kill` | 12.5 | **2.11** (1.04) | 286, 604 | 4,669, 5,471 | 0.1% | 93 | 0.03 |
| `path slow` | 25 | 1.27 (0.99) | 115, 146 | 4,768, 6,504 | 3.2% | 95 | 0.00 |
| `incast one-server` | 8.3 | 0.69 (0.93) | 5,947, 4,104 | 5,325, 5,530 | | 95 | 0.00 |
| `incast one-node` | 8.3 | 0.45 (0.41) | 505, 228 | 519, 607 | | 91 | 0.00 |
| `flood plain` | 25 | **38.2** (4.59) | 263, 10,060 | 16,482, 18,368 | | **73** | 1.37 |
| `flood eight` | 6.3 | **2.80** (21.9) | 207, 580 | 4,276, 4,671 | | 98 | 0.56 |
| `flood demand` | 8.3 | **10.1** (1.07) | 186, 1,880 | 7,422, 8,038 | | 93 | 0.66 |

`shrink kill` broke the promise with a steady control on a quiet host. In 0.7.0 it had 2.62 with a control of 2.33, which decided nothing. The second `flood eight` decides nothing either, for its control. None of the breaks was traced.

## Faults

    fairfetch drill faults --length 0.48

This is the longest request in each fault, in ms, from one run on links of 0.5 Gb/s. It counts only the clients with long timeouts, of whose calls one failed, when an agent was killed.
All clients together had 676 errors and 337 writes of unknown outcome, in 1,367,385 reads and 206,264 writes. No read was wrong, and no write was lost.

| fault | writable | sealed |
|---|---|---|
| A server is killed | 37 | 31 |
| The same, with a controller and an etcd member | 34 | 21 |
| It returns with an old disk | 42 | 38 |
| It is cut from the controllers | 40 | 39 |
| It is paused | 327 | 29 |
| It is cut off | 308 | 16 |
| It is deaf | 412 | 41 |
| It is mute | 316 | 24 |
| It is cut from a node | 450 | 50 |
| It is cut from another server | 459 | 47 |
| It is cut off, and so is a node | 1,222 | 1,214 |
| An agent is killed | 715 | 719 |

## The demo

One run of `./dev demo` took 33 s after the build, and checked 4,786,172 reads.

| job | prefetching off, s | on | prefetches used |
|---|---|---|---|
| `pagerank` | 4.70 | 1.59 | 97% |
| `training` | 3.33 | 1.67 | 99% |
| `column-scan` | 3.70 | 0.50 | 87% |
| `serving-rows` | 0.55 | 0.48 | 100% |
| `sampling-rows` | 0.44 | 0.44 | none made |

A flood took the bystander's p99 from 87 to 4,121 µs with a first-come-first-served queue, and from 97 to 106 with the fair queue, which left the link 95% full.

## The control plane

In one run of `control_load 120 400 900 3 1`, 900 jobs attached and created a region in 1.2 s, and no server was suspected. A map reached every agent in 53 to 91 ms, and an idle controller took a fifth of a core.

## What was not measured, and why

Time ran out before the main job at 2 and 8 Gb/s, c89baa11, d7bd88e0 over loopback, most repeats of the drills, and the simulated Tarnwell.
The cause was a wrong guess about `sim_seeds`. It starts a thread for each core, but kept only about 9 of 32 busy, so two sweeps of 50,000 seeds were stopped after 7 and 10 minutes with no result. I did not find what its threads wait for.
As 32 processes, each confined to one core with `taskset`, all 100,000 seeds took 5 minutes. [The release's check](release-check.md#the-simulator) has the counts.

## Three drills in turn with 0.7.0

The single `shrink kill` above broke p99, so was that a regression? These are three more runs of 032c6b57, in turn with c5affe9c, at `--length 0.5` on 32 idle cores of an AMD EPYC. The host withheld under 0.7 core-seconds in each. No read was wrong.

| drill | 0.7.0: p99 ratio | link, % | 0.8.0: p99 ratio | link, % |
|---|---|---|---|---|
| `shrink kill` | 1.48, 0.99, 1.23 | 95, 96, 95 | 0.95, 1.12, 1.04 | 94, **65**, 94 |
| `flood plain` | 1.20, 1.23, 1.23 | 93, 93, 93 | 1.25, 1.14, 1.16 | 94, 93, 92 |
| `flood demand` | 1.36, **1.60**, 1.45 | 91, 95, **89** | 1.39, 1.35, 1.33 | 94, **just under 90**, 97 |

So p99 shows no regression. But in one run `shrink kill` chose 25 Gb/s in place of 12.5 and could not fill it. That has now happened twice with the new threads, and was not seen with the old.
