# Job times of block traces, before rows and with them

Real processes at full rate on a 32-core AMD EPYC virtual machine: 4 servers, 4 nodes, 25 Gb/s and 10 µs each way, by
`tools/measure.sh`. They are kept to compare later runs with.

## From address history alone

With 25% of each job's data local, at commit 6622968.

| speed-up over off | readahead | leap | leap64 | auto | oracle |
|---|---|---|---|---|---|
| graph | 3.17 | 1.80 | 2.42 | 4.24 | 11.52 |
| embedding | 1.07 | 1.06 | 1.02 | 1.38 | 9.19 |
| columnar | 3.59 | 2.73 | 3.77 | 5.94 | 12.22 |
| index | 2.84 | 2.22 | 2.67 | 3.73 | 8.30 |
| synthetic | 1.05 | 0.99 | 0.98 | 1.04 | 14.25 |
| all | 2.07 | 1.60 | 1.88 | 2.78 | 10.99 |
| traffic | 1.50 | 2.03 | 2.15 | 1.20 | 1.02 |

| `auto` | at most | measured |  |
|---|---|---|---|
| job time over Leap's | 0.5 | 0.58 (0.57 to 0.58 by run) | **missed** |
| stall over Leap's | 0.33 | 0.47 | **missed** |
| stall over the best baseline's | 0.5 | 0.73 | **missed** |
| worst job's time over `off` | 1.03 | 1.08 (hashed, which it does not prefetch for) | **missed** |
| worst job's time over its best baseline | 1.1 | 1.08 (hashed) | met |
| traffic | 1.25 | 1.20 | met |
| traffic on unpredictable jobs, worst | 1.05 | 1.00 | met |
| demand p99 over `off`, worst job | 1.5 | 1.10 (ivf_rerank; 1.25 in the worst run) | met |
| predictor CPU, µs an access | 0.5 | 0.92 | **missed** |
| predictor memory, % of the cache, worst | 5 | 4.68 | met |

| job, ms | off | readahead | leap | leap64 | auto | oracle | auto's slowest | auto's traffic |
|---|---|---|---|---|---|---|---|---|
| sssp | 4094 | 1492 | 2406 | 2014 | 1108 | 297 | 1114 | 2.51 |
| components | 3421 | 248 | 1046 | 461 | 235 | 256 | 248 | 1.11 |
| grid_rank | 3206 | 459 | 1025 | 618 | 439 | 415 | 451 | 1.08 |
| propagate | 4428 | 3447 | 3911 | 4108 | 1207 | 438 | 1329 | 1.08 |
| walk | 2510 | 2666 | 2604 | 2552 | 2627 | 177 | 2667 | 1.00 |
| hashed | 3207 | 3445 | 3419 | 3646 | 3454 | 251 | 3485 | 1.00 |
| shuffled_epochs | 3718 | 3747 | 3723 | 3790 | 1944 | 710 | 1997 | 1.13 |
| histories | 3470 | 3637 | 3677 | 3847 | 2552 | 353 | 2560 | 1.23 |
| ivf_rerank | 2701 | 1801 | 1789 | 1797 | 1548 | 335 | 1631 | 1.20 |
| vector_graph | 3168 | 3026 | 3213 | 3345 | 2651 | 256 | 2828 | 1.18 |
| row_groups | 3219 | 719 | 989 | 655 | 621 | 320 | 655 | 1.74 |
| hash_join | 3534 | 582 | 1237 | 1094 | 614 | 221 | 642 | 1.01 |
| merge_runs | 3182 | 662 | 988 | 453 | 282 | 287 | 291 | 1.02 |
| matrix_tiles | 2504 | 1971 | 1347 | 1377 | 677 | 200 | 730 | 1.19 |
| btree_ranges | 4093 | 1439 | 1842 | 1535 | 1096 | 493 | 1105 | 1.57 |
| misleading | 2815 | 2677 | 2807 | 2778 | 2633 | 198 | 2693 | 1.10 |
| noise | 2223 | 2129 | 2296 | 2368 | 2187 | 155 | 2355 | 1.00 |

The misses have two causes:

- **Four of the 17 jobs give history nothing to work with** (`walk`, `hashed`, `noise` and `misleading`). They take Leap's time
  whatever is done, and the other 13 take 0.49 of it. Several more spend most of their time on reads that no source foresees.
- **A run's first block is a miss**, of 40 µs, and its second waits about 15 µs more. Long runs are as fast as under the oracle, but
  so they nearly are under `readahead`.

The p99 ratio is each job's own, among jobs with 10,000 demand reads or more. Waits for late prefetches count as demand
reads. [performance.md](../docs/reference/performance.md#the-promises) has the effect on other tenants.

The host's other tenants move these times by a fifth. With the same predictors in a quieter hour, the predictor took 0.42 µs and the worst job
1.03 of `off`'s time, and the ratio to Leap was the same.

Run alternately on a second machine, the mean job took 1,247, 1,313 and 1,232 ms, against 1,384, 1,476 and 1,337 ms at a22baa4. Leap's policy
gained about as much.

### Other cache sizes

Speed-up over `off`, at commit d2a8ea3:

| local | leap | auto | auto: graph | embedding | columnar | auto's traffic | auto's worst time / off |
|---|---|---|---|---|---|---|---|
| 10% | 1.65 | 2.71 | 3.89 | 1.36 | 5.88 | 1.22 | 1.02 (hashed) |
| 50% | 1.56 | 2.51 | 3.87 | 1.22 | 5.22 | 1.17 | 1.01 (noise) |
| 75% | 1.53 | 2.34 | 3.28 | 1.25 | 4.44 | 1.23 | 0.88 (histories) |

## With hints and batch reads

With 25% local, and two jobs at a time, at commit 6622968. Each program says only what its algorithm knows ahead. The best baseline is the fastest
of `off`, `readahead` and `leap`, with no help.

| job, ms | best baseline | hints | batches | memcached multi-get | oracle |
|---|---|---|---|---|---|
| walk | 2318 | 223 | 290 | 307 | 163 |
| hashed | 3152 | 230 | 305 | 344 | 222 |
| histories | 3345 | 690 | 619 | 725 | 329 |
| vector_graph | 3007 | 1280 | 1039 | 1190 | 216 |
| geometric mean | 2928 | 461 | 488 | 550 | 225 |

| target | walk | hashed |
|---|---|---|
| 4× faster than the best baseline | met: 10× with hints, 8.0× with batches | met: 14×, 10× |
| within 1.25× of the oracle | **Missed**: 1.37× with hints, 1.78× with batches | met with hints: 1.04×. **Missed** with batches: 1.37× |

A batch waits for a round trip before the program goes on, which the oracle never does. memcached runs the same batches with the
same local cache, one job at a time and with a spinning client (`tools/memcached_replay`). It has no injected delay and no link limit,
which cost fairfetch 20 µs a batch and 1.3 µs a block, and it has no second copy and no coherent caches.

## Public data

With 25% local, from history alone, at commit 6622968: `tools/measure.sh results public`. The predictors were tuned on `github-bfs`, `wiki-pagerank`,
`cloudphysics` and `workstation`, and the others were seen. Disk requests are read block by block, so much of the gain on the last two is
within a request.

| job, ms | off | readahead | leap | auto | auto's slowest | auto's traffic |
|---|---|---|---|---|---|---|
| github-two-hop | 1396 | 1344 | 1366 | 1160 | 1192 | 1.29 |
| github-bfs | 5483 | 4582 | 5073 | 3651 | 3741 | 1.87 |
| wiki-pagerank | 2821 | 2827 | 2733 | 1567 | 1584 | 1.52 |
| amazon | 3532 | 3685 | 3777 | 3451 | 3597 | 1.00 |
| cloudphysics | 4543 | 3885 | 3996 | 3853 | 3890 | 1.03 |
| workstation | 5060 | 3030 | 2720 | 2434 | 2443 | 1.83 |
| web-search | 3166 | 1424 | 1074 | 957 | 1013 | 1.89 |

The gains are much smaller here, and the targets for time, stall and traffic are **missed**: `auto` takes 0.82 of Leap's time and
0.58 of its stall, at 1.44× the traffic. No job is slower than under its best baseline.

## With rows: 5% slower

Adding rows was to cost these jobs 3% at most. 16c0aa5 and bdab308 took turns on one machine, three times, each with its own `bench`:
`fairfetch bench scenarios/reporting.toml --at-once 4 --prefetch POLICY`, on a fresh cluster for each policy. The baselines are 16c0aa5's, as medians.
No read was wrong.

| job, ms | off | readahead | leap | leap64 | auto, by run | auto at bdab308 | ratio of medians |
|---|---|---|---|---|---|---|---|
| sssp | 4402 | 1623 | 2771 | 2410 | 1250, 1353, 1231 | 1254, 1151, 1123 | 1.09 |
| components | 3704 | 294 | 1266 | 608 | 299, 370, 326 | 352, 355, 306 | 0.93 |
| grid_rank | 3504 | 606 | 1205 | 694 | 613, 648, 496 | 483, 513, 550 | 1.19 |
| propagate | 4521 | 3724 | 4306 | 4340 | 1584, 1634, 1427 | 1341, 1296, 1420 | 1.18 |
| walk | 2678 | 2906 | 2944 | 2894 | 2911, 2904, 2941 | 2737, 2782, 2700 | 1.06 |
| hashed | 3689 | 3740 | 3885 | 3904 | 3429, 3838, 3644 | 3413, 3709, 3836 | 0.98 |
| shuffled_epochs | 3911 | 4095 | 4152 | 4253 | 2011, 2068, 1980 | 1938, 1959, 2060 | 1.03 |
| histories | 3602 | 4036 | 4073 | 4174 | 2666, 2794, 2799 | 2580, 2691, 2719 | 1.04 |
| ivf_rerank | 3147 | 1955 | 1950 | 1971 | 1700, 1653, 2057 | 1652, 1760, 1724 | 0.99 |
| vector_graph | 3540 | 3428 | 3620 | 3621 | 2822, 3066, 2972 | 2714, 2816, 2821 | 1.06 |
| row_groups | 3559 | 838 | 1156 | 784 | 708, 724, 745 | 701, 802, 782 | 0.93 |
| hash_join | 3803 | 706 | 1528 | 1162 | 688, 715, 746 | 711, 722, 674 | 1.01 |
| merge_runs | 3406 | 707 | 1102 | 509 | 384, 312, 361 | 296, 306, 373 | 1.18 |
| matrix_tiles | 2722 | 2313 | 1582 | 1527 | 815, 880, 732 | 705, 656, 678 | 1.20 |
| btree_ranges | 4507 | 1633 | 2054 | 1880 | 1286, 1338, 1319 | 1171, 1147, 1182 | 1.13 |
| misleading | 3081 | 3163 | 3073 | 3123 | 2943, 2995, 2972 | 3096, 2874, 2909 | 1.02 |
| noise | 2357 | 2344 | 2447 | 2456 | 2344, 2382, 2195 | 2514, 2308, 2435 | 0.96 |

The mean job took 1,329, 1,379 and 1,332 ms, against 1,268, 1,278 and 1,298. The ratio is 1.053, so the bound is **missed**.
`auto` has 0.59 of Leap's time, 0.49 of its stall, and 0.75 of the best baseline's stall. The predictor takes 0.76 µs an access.

The cause was not found, and nothing was profiled. Each job fetches the same number of blocks as before, within 3%, which speaks against the
predictors. The jobs that slowed by 9% or more are those whose demand p99 rose by half or more:

| demand p99, µs | sssp | grid_rank | propagate | merge_runs | matrix_tiles | btree_ranges | row_groups | hash_join | hashed |
|---|---|---|---|---|---|---|---|---|---|
| bdab308 | 94 | 115 | 106 | 254 | 94 | 105 | 177 | 174 | 108 |
| 16c0aa5 | 185 | 443 | 239 | 674 | 198 | 170 | 143 | 133 | 106 |

`propagate`'s is 2.43 times its p99 under `off`, which breaks the promise. I suspected late prefetches, [wrongly](leaving-a-core.md). Compare
the two releases only within this section: the tables above are from another machine.

## After the move off a shared core, and receipts

2004c0e took turns with bdab308 five times, and with 0b60263 and its own baselines three times, on an idle 32-core EPYC (Zen 3) VM. Each run had a fresh cluster. No read was wrong.

| job, ms | off | readahead | leap | leap64 | auto at 0b60263 | auto at bdab308, by run | auto, by run | ratio of medians |
|---|---|---|---|---|---|---|---|---|
| sssp | 4111 | 1686 | 2665 | 2161 | 1723 | 1263, 1160, 1170, 1124, 1210 | 1327, 1318, 1145, 1112, 1246 | 1.06 |
| components | 3746 | 274 | 1118 | 528 | 513 | 281, 352, 344, 301, 309 | 301, 300, 289, 255, 290 | 0.94 |
| grid_rank | 3270 | 529 | 1114 | 653 | 1173 | 582, 469, 490, 509, 511 | 494, 504, 470, 457, 498 | 0.97 |
| propagate | 4540 | 3613 | 4016 | 4009 | 1417 | 1499, 1243, 1173, 1232, 1301 | 1305, 1299, 1306, 1351, 1330 | 1.05 |
| walk | 2651 | 2916 | 2718 | 2890 | 2627 | 2664, 2554, 2429, 2572, 2623 | 2976, 2597, 2668, 2716, 2982 | 1.06 |
| hashed | 3452 | 3622 | 3989 | 3886 | 3793 | 3324, 3385, 3245, 3612, 3347 | 3811, 3394, 3235, 3778, 3726 | 1.11 |
| shuffled_epochs | 3731 | 3928 | 3923 | 4033 | 2058 | 1976, 1923, 1820, 1913, 1832 | 2011, 1877, 1750, 1812, 1942 | 0.98 |
| histories | 3609 | 3986 | 3857 | 3919 | 2894 | 2676, 2457, 2336, 2515, 2503 | 2747, 2671, 2549, 2636, 2819 | 1.07 |
| ivf_rerank | 2799 | 2027 | 1851 | 1929 | 1915 | 1524, 1520, 1616, 1542, 1714 | 1746, 1615, 1604, 1628, 1753 | 1.06 |
| vector_graph | 3217 | 3316 | 3269 | 3379 | 2862 | 2798, 2710, 2649, 2632, 2658 | 2888, 2747, 2609, 2708, 2731 | 1.03 |
| row_groups | 3321 | 789 | 1224 | 719 | 1018 | 711, 742, 710, 711, 753 | 751, 729, 661, 655, 723 | 1.02 |
| hash_join | 3415 | 657 | 1408 | 1091 | 1182 | 668, 687, 597, 635, 647 | 729, 620, 723, 613, 698 | 1.08 |
| merge_runs | 3258 | 714 | 1059 | 520 | 351 | 330, 311, 319, 317, 324 | 312, 290, 319, 283, 311 | 0.97 |
| matrix_tiles | 2583 | 2285 | 1419 | 1454 | 873 | 897, 657, 753, 640, 717 | 750, 746, 800, 643, 776 | 1.05 |
| btree_ranges | 4099 | 1523 | 1866 | 1680 | 1466 | 1173, 1167, 1174, 1076, 1105 | 1261, 1070, 1044, 1044, 1150 | 0.92 |
| misleading | 2778 | 2983 | 2812 | 2762 | 2991 | 2847, 2723, 2747, 2575, 2677 | 3047, 2748, 2857, 2657, 2771 | 1.02 |
| noise | 2314 | 2230 | 2292 | 2314 | 2226 | 2325, 2235, 2058, 2099, 2332 | 2260, 2280, 2210, 2227, 2262 | 1.01 |

The mean job took 1,304, 1,229, 1,212, 1,182 and 1,274 ms, against 1,281, 1,220, 1,201, 1,194 and 1,234 at bdab308, and 1,603, 1,493 and 1,520 at 0b60263. That is 1.02 of
bdab308's time, 0.80 of 0b60263's and 0.58 of Leap's. **The aim of 0.8 of bdab308's is missed**, and `hashed` takes 1.08 of its time under `off`. The jobs that
mostly miss are 1 to 11% slower than at bdab308, with ranges that overlap. I did not find why.

The worst p99 ratio among jobs with 10,000 demand reads is 1.23, and `propagate`'s is 1.20. `merge_runs` has only about 340 such reads, and its p99, the fourth slowest, was 130 to 2,695 µs against 95.

### The roofline

At least seven of the 17 jobs spend over half of their time in misses that nothing foresees. A bare ping-pong of 4 KB with four servers, and the same 20 µs of delay, gives their floor:

| p50, µs, seven runs | |
|---|---|
| a miss | 44.5: 20 of delay, 18 in the kernel, 5.6 in fairfetch and 0.8 of noticing that the delay is over |
| TCP with `epoll`, level or edge triggered | 35.8 to 36.3 |
| TCP with `poll`, so that a send runs no callback | 35.3 to 35.8 |
| TCP, spinning in `recv` | 34.6 to 36.8 |
| UDP | 31.6 to 33.9 |

So a fairfetch that cost nothing would take 0.81 of such a job's time over TCP. 0.8 overall needs another transport, or fewer misses.

A run's second block comes 65 to 95 µs after its first was asked for: about 10 µs of planning, and then a round trip in which the server sends, and the agent receives, a dozen
blocks at once. Waits for late prefetches were 12% of `bfs`, 18% of `ivf` and 47% of `select`.

### What gained nothing

Eight tuning jobs at half length, five alternating runs. With threads no longer sharing cores, runs of one build differ by 3% and not 15, so these verdicts are firmer than those of
[agent-data-path.md](agent-data-path.md). All were switches in a working copy.

| | mean job, ms |
|---|---|
| as it is | 501 to 515 |
| gather requests only beyond 32 in flight, not 8 | 506 to 537 |
| a late reader watches for 2 µs, not 12 | 514 to 534 |
| for 30 µs | 503 to 519 |
| splice from 8 blocks, not 3 | 509 to 531 |
| guesses run twice as far ahead | 499 to 533 |

On 11 shorter jobs, in eight runs, the median was 422 ms. It was 419 with one bulk thread for each agent in place of two, 427 if idle bulk and planner threads pause between
polls, and 429 if all do.
