# What the fixes of 0.2 cost in time

## 0.2.2

c4b46dc against d8e1c0e, alternately, three runs each after a warm-up, on an idle 32-core AMD EPYC VM with Linux 6.18. The method is that of the earliest timing below, with its script
written again. Figures are µs a call, unless marked.

| what | c4b46dc | d8e1c0e | ratio of medians |
|---|---|---|---|
| the demo's jobs, s | 0.809, 0.775, 0.729 | 0.809, 0.738, 0.801 | 1.03 |
| read 512 rows, sealed | 224.2, 203.7, 180.7 | 200.3, 205.7, 213.1 | 1.01 |
| read 512 rows, writable | 199.4, 192.2, 204.8 | 212.3, 240.0, 208.7 | **1.06** |
| read 8,192 rows, sealed | 1992, 1590, 1717 | 1824, 1640, 1800 | 1.05 |
| read 512 cached rows | 16.5, 18.5, 17.8 | 17.9, 19.6, 21.0 | 1.10 |
| read 1 row, writable | 20.4, 20.6, 23.3 | 20.9, 19.4, 22.2 | 1.01 |
| set 1 row | 44.4, 45.7, 45.2 | 42.4, 44.6, 48.3 | 0.99 |
| set 512 rows | 385.4, 335.0, 365.1 | 405.5, 406.8, 396.3 | **1.11** |
| set 65,536 rows | 15980, 13727, 16824 | 22487, 20057, 19021 | **1.26** |
| add to 512 rows | 359.1, 323.9, 422.4 | 451.7, 424.7, 426.6 | **1.19** |
| paging, s | 1.257, 1.023, 1.422 | 1.258, 1.395, 1.555 | 1.11 |

A ratio is bold where every new run was slower than every old one: all writes of many rows, and reading 512 writable rows. Only for the largest write is the gap also
wider than the old runs' range. Cached reads have a median above the old range, though the runs overlap. The other medians lie within it.

Paging is `fairfetch run --local 64M` of a Python program that fills 256 MiB and sums it twice. No read in the demo was wrong. The fixes of 0.2 were timed together, with no faults,
so this doesn't say which fix costs what. Commits after d8e1c0e are not timed.

## 0.2.1

c4b46dc against 7fd69ce, alternately, on an idle 32-core AMD EPYC VM with Linux 6.18. The method is that of the earliest timing below, with its script written again. There were two benchmarks of three
runs each, after a warm-up: the second because the read of one row gave 1.19 in the first. A semicolon parts them. Figures are µs a call, unless marked.

| what | c4b46dc | 7fd69ce | ratio of medians | in each benchmark |
|---|---|---|---|---|
| the demo's jobs, s | 0.767, 0.674, 0.759; 0.809, 0.756, 0.763 | 0.753, 0.805, 0.742; 0.759, 0.764, 0.771 | 1.00 | 0.99; 1.00 |
| read 512 rows, sealed | 205.5, 157.5, 189.2; 188.1, 162.5, 163.6 | 209.6, 172.7, 174.4; 178.3, 172.9, 176.9 | 1.00 | 0.92; 1.08 |
| read 512 rows, writable | 200.1, 187.9, 199.4; 217.0, 178.6, 188.1 | 233.1, 194.1, 193.2; 190.3, 192.6, 195.3 | 1.00 | 0.97; 1.02 |
| read 8,192 rows, sealed | 1541, 1551, 1566; 1550, 1389, 1411 | 1612, 1189, 1462; 1569, 1618, 1556 | 1.01 | 0.94; 1.11 |
| read 512 cached rows | 17.8, 17.1, 18.7; 17.0, 17.4, 17.0 | 20.2, 19.3, 16.8; 16.9, 17.2, 17.4 | 1.00 | 1.08; 1.01 |
| read 1 row, writable | 21.5, 21.2, 20.6; 20.7, 19.7, 18.1 | 19.4, 26.2, 25.3; 20.9, 21.8, 21.5 | 1.05 | 1.19; 1.09 |
| set 1 row | 41.4, 42.5, 44.3; 43.9, 40.5, 42.3 | 41.9, 44.4, 45.0; 40.2, 43.6, 43.2 | 1.02 | 1.04; 1.02 |
| set 512 rows | 484.9, 387.3, 318.8; 323.8, 315.6, 315.9 | 330.5, 391.3, 287.7; 380.4, 319.5, 325.9 | 1.02 | 0.85; 1.03 |
| set 65,536 rows | 16576, 16008, 12523; 15712, 12696, 14369 | 16597, 17636, 14980; 17018, 16309, 17704 | 1.12 | 1.04; 1.18 |
| add to 512 rows | 374.0, 398.8, 314.4; 311.0, 321.9, 345.5 | 348.3, 401.1, 367.8; 357.2, 341.4, 397.6 | 1.09 | 0.98; 1.11 |
| paging, s | 1.308, 1.355, 1.116; 1.187, 1.240, 1.249 | 1.117, 1.355, 1.108; 1.426, 1.412, 1.315 | 1.07 | 0.85; 1.14 |

Paging is `fairfetch run --local 64M` of a Python program that fills 256 MiB and sums it twice. Runs of one commit differ by up to half, so only the largest write is clearly slower.
No shard was being filled, and later commits to mending and to eviction on old kernels are not timed.

## 0.2.0

c4b46dc against b366d63, alternately, three runs each, on an idle 32-core AMD EPYC VM. The method is that of the earlier timing below, with its script written again.

| what | c4b46dc | b366d63 | ratio of medians |
|---|---|---|---|
| the demo's jobs, s | 0.753, 0.789, 0.820 | 0.701, 0.798, 0.855 | 1.01 |
| read 512 rows, sealed | 183, 194, 198 | 209, 226, 197 | 1.08 |
| read 512 rows, writable | 196, 198, 202 | 193, 226, 187 | 0.97 |
| read 8,192 rows, sealed | 1794, 1411, 1762 | 1827, 1984, 1685 | 1.04 |
| read 1 row, writable | 18.1, 22.1, 21.5 | 19.8, 23.7, 18.8 | 0.92 |
| set 1 row | 42.7, 43.6, 48.1 | 46.2, 44.1, 43.4 | 1.01 |
| set 512 rows | 378, 358, 365 | 318, 426, 363 | 0.99 |
| set 65,536 rows | 13941, 14754, 16436 | 14148, 19159, 18746 | 1.27 |
| add to 512 rows | 395, 384, 378 | 299, 445, 452 | 1.16 |

The runs of the last two spread too widely to say which fix costs what.

## Earlier

c4b46dc against b4097df, alternately, four runs each, on the same kind of machine. Each cell is the median and the range.

The demo's figure is the geometric mean of its jobs' seconds, from `fairfetch bench scenarios/demo.toml --prefetch auto`. No read was wrong. The others are
µs a call, from one Python thread with 64 MiB of cache, on `cluster up --servers 4 --nodes 2`. The tables have 2^20 rows of 256 bytes, or of 96 where
they are padded, and ids are uniformly random.

| what | c4b46dc | b4097df | ratio of medians |
|---|---|---|---|
| the demo's jobs, s | 0.7465 (0.709 to 0.822) | 0.754 (0.706 to 0.847) | 1.01 |
| read 512 rows, sealed | 202.9 (164.1 to 213.4) | 199.1 (186 to 224.4) | 0.98 |
| read 512 rows, writable | 199.8 (165.1 to 209.9) | 199.7 (184.6 to 225.5) | 1.00 |
| read 512 rows, now padded | 188.9 (158 to 194.6) | 188.1 (180.8 to 207.7) | 1.00 |
| read 8,192 rows, sealed | 1769 (1382 to 1957) | 1864 (1814 to 2050) | 1.05 |
| read 1 row, writable | 20.3 (19.8 to 22.2) | 21.35 (19 to 22.5) | 1.05 |
| read 512 cached rows | 21.05 (18.5 to 23.7) | 19.75 (19.2 to 21.8) | 0.94 |
| set 1 row | 46.65 (44.4 to 54.9) | 46.55 (41 to 51.7) | 1.00 |
| set 512 rows | 348.5 (342.1 to 380.6) | 365.6 (293.7 to 371.3) | 1.05 |
| set 65,536 rows | 14678 (13549 to 15727) | 16591 (15160 to 17684) | 1.13 |
| add to 512 rows | 341.1 (294.2 to 402.6) | 333.8 (296.9 to 361.9) | 0.98 |

Only the largest write has a median outside the old range, probably since a scatter now keeps 1 MiB under way. On a path with more delay
[that costs more](bugs/moving-rows-time-out.md). Paging under `run` was not timed.

An earlier three runs each, against 375d281, are of no use: the host withheld cores for 17 to 108 core-seconds a run. The demo took 1.63, 0.84 and 1.77 s before,
and 1.75, 1.22 and 0.82 s after. Reading 512 sealed rows took 185, 1,504 and 2,607 µs before, and 1,128, 272 and 1,713 after.
