# What the fixes of 0.2.0 cost in time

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
