# Job times of block traces, before rows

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
reads. [fairness.md](../docs/fairness.md) has the effect on other tenants.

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
