# What the fixes of 0.4.0 cost in time

At full scale, training takes 12 to 15% longer than in 0.3.0, and the columnar program 8% longer, by their medians. The ranges of all those overlap.
Two costs showed in every run: eight processes make 21% fewer appends a second to one table, and a sealed region is opened again 22% less often a second.
Each section compares two commits, and its times can't be compared with another's.

## The release at full scale

0c74b1da against edbd1d6d, alternately and the old one first, three runs each with no warm-up, on an idle 32-core AMD EPYC VM with Linux 6.18. These are real processes over loopback, with no faults.
Every result was checked, and none was wrong. Each cell has the runs in order.

    ./dev bench --runs 1 --seed 2027 --json r.json    # the old commit with --stores fairfetch fairfetch-best

The cores waited for the host for 8.4, 3.6 and 6.5 s in the old runs, and for 89, 9.5 and 6.5 s in the new. So the first new run was disturbed, and the stores that are not fairfetch were slow in it too.

| seconds | 0c74b1da | edbd1d6d | ratio of medians | CPU seconds, 0c74b1da | CPU seconds, edbd1d6d |
|---|---|---|---|---|---|
| training | 14.77, 12.84, 11.95 | 15.25, 14.34, 11.86 | 1.12 | 110.6, 100.9, 93.2 | 115.4, 111.2, 92.5 |
| training, best | 16.52, 16.52, 13.90 | 20.74, 18.96, 15.72 | 1.15 | 114.2, 108.2, 93.5 | 136.4, 126.4, 103.6 |
| serving | 9.12, 7.40, 9.50 | 8.05, 7.83, 8.65 | 0.88 | 134.3, 107.2, 132.8 | 115.8, 109.6, 122.8 |
| serving, best | 5.63, 5.09, 4.78 | 5.19, 4.76, 5.21 | 1.02 | 58.5, 54.3, 53.5 | 55.9, 51.5, 54.1 |
| graph | 6.81, 6.30, 5.77 | 7.00, 5.83, 5.70 | 0.93 | 43.7, 42.3, 41.7 | 43.9, 37.0, 37.2 |
| graph, best | 3.39, 3.34, 3.15 | 3.36, 3.59, 3.09 | 1.01 | 28.4, 28.6, 27.0 | 30.0, 30.4, 27.2 |
| columnar | 12.46, 11.15, 11.44 | 12.54, 10.65, 12.39 | 1.08 | 89.5, 81.1, 82.6 | 81.8, 68.5, 77.0 |
| columnar, best | 13.69, 12.27, 12.66 | 21.09, 11.75, 13.72 | 1.08 | 115.1, 105.7, 110.1 | 166.8, 100.7, 114.7 |

Only the best variant of training was slower in all three pairs, by 26, 15 and 13%. Most of that is in the optimizer's steps, which took 11.13, 12.05 and 9.89 s before, and 14.95, 13.99 and 11.24 s after.
Its median is above the old range, and so, barely, is that of the columnar program through the mount. The other medians lie within the old range. Three runs can't show a cost of under about a tenth, since the old runs differ by up to 28% among themselves.

| serving's requests, ms | p99 | p99.9 | longest |
|---|---|---|---|
| fairfetch at 0c74b1da | 17.77, 13.28, 19.32 | 24.29, 17.04, 25.76 | 33.50, 19.61, 33.29 |
| fairfetch at edbd1d6d | 13.83, 13.23, 14.81 | 16.53, 17.04, 17.77 | 21.33, 24.14, 19.35 |
| fairfetch-best at 0c74b1da | 11.89, 10.23, 10.34 | 13.88, 12.79, 12.69 | 15.80, 15.13, 14.65 |
| fairfetch-best at edbd1d6d | 10.71, 9.94, 10.49 | 12.52, 11.97, 13.48 | 14.38, 14.83, 14.79 |

The other stores ran only at edbd1d6d. [performance.md](../docs/reference/performance.md) has the medians, and [those of 0.3.0](full-scale-figures.md) were taken on another day.

| program | store | seconds | CPU seconds |
|---|---|---|---|
| training | parameter-server | 2.98, 2.69, 2.40 | 20.0, 19.0, 16.5 |
| training | local | 5.11, 5.15, 4.04 | 19.4, 19.2, 15.7 |
| training | local-best | 2.46, 2.27, 1.82 | 8.9, 9.0, 7.2 |
| serving | parameter-server | 3.66, 3.56, 3.32 | 16.7, 16.6, 15.6 |
| serving | valkey | 5.49, 5.55, 5.18 | 52.3, 52.9, 49.8 |
| serving | local | 3.52, 3.17, 2.82 | 12.2, 11.0, 10.8 |
| serving | local-best | 2.08, 2.13, 1.83 | 7.9, 6.9, 6.8 |
| graph | parameter-server | 3.40, 2.78, 2.71 | 10.0, 8.1, 7.9 |
| graph | local | 3.33, 3.03, 2.79 | 6.0, 5.4, 4.5 |
| graph | local-best | 1.72, 1.50, 1.35 | 5.7, 5.0, 4.2 |
| columnar | nginx | 10.17, 7.37, 8.16 | 52.5, 39.4, 44.2 |
| columnar | fsspec | 11.22, 7.55, 9.08 | 49.3, 35.8, 42.1 |
| columnar | local | 4.94, 4.68, 4.34 | 32.5, 31.7, 29.8 |

Not measured: which fix costs what, any commit after edbd1d6d, more than four servers, links with delay, and anything during or after a fault.

## Early fixes: 0c74b1da against 6555eade

Appends are the only figure for which every new run was worse than every old one. The columnar program through the mount has a median 10% longer, above the old range, though one new run was the fastest of the six.

The commits ran alternately, three runs each with no warm-up, on an idle 32-core AMD EPYC VM with Linux 6.18. These are real processes
over loopback, with no faults. The host withheld cores for 0.95 to 3.5 core-seconds in each run of about 170 s. Each cell has the runs in order.

### Whole programs

    ./dev bench --scale 0.25 --runs 1 --seed 2027 --stores fairfetch fairfetch-best --json r.json

Every result was checked, and none was wrong.

| seconds | 0c74b1da | 6555eade | ratio of medians | CPU seconds, 0c74b1da | CPU seconds, 6555eade |
|---|---|---|---|---|---|
| training | 1.975, 1.723, 1.773 | 1.798, 1.504, 1.487 | 0.85 | 14.7, 14.4, 14.1 | 14.7, 11.5, 11.6 |
| training, best | 2.396, 2.844, 2.186 | 2.745, 2.215, 2.213 | 0.92 | 16.1, 15.4, 12.4 | 14.7, 13.7, 13.8 |
| serving | 3.186, 3.508, 2.862 | 3.357, 2.862, 2.438 | 0.90 | 39.1, 47.6, 40.6 | 45.6, 38.2, 35.4 |
| serving, best | 2.371, 2.530, 1.975 | 2.224, 1.754, 1.788 | 0.75 | 18.9, 21.7, 17.0 | 18.3, 16.1, 16.3 |
| graph | 1.968, 2.445, 2.318 | 1.963, 1.797, 1.614 | 0.78 | 11.0, 12.7, 12.3 | 10.9, 9.8, 9.3 |
| graph, best | 1.123, 1.426, 1.303 | 1.230, 0.988, 0.942 | 0.76 | 8.1, 10.0, 8.9 | 8.7, 7.4, 7.1 |
| columnar | 4.179, 4.488, 4.353 | 4.516, 4.132, 3.603 | 0.95 | 25.4, 27.8, 28.0 | 27.3, 26.2, 23.6 |
| columnar, best (the mount) | 4.531, 4.383, 4.328 | 4.998, 4.818, 3.956 | 1.10 | 34.8, 33.1, 32.8 | 36.1, 35.4, 29.8 |

The ratios below 1 show no gain. The machine seems to have sped up during the last four runs, which favours the commit that ran second:
in the order of running, the whole command took 84.3, 85.1, 89.3, 77.4, 78.9 and 69.7 s. That drift could also hide a cost of its size.

### Appends, small files and the demo

| what | 0c74b1da | 6555eade | ratio of medians |
|---|---|---|---|
| appends a second | 2508, 2159, 2249 | 1828, 1763, 1782 | **0.79** |
| fewest and most appends by one process | 524 to 1249, 459 to 1126, 566 to 999 | 604 to 736, 615 to 691, 618 to 744 | |
| `put --seal` of 12,000 files, s | 3.23, 3.23, 3.48 | 2.87, 3.88, 3.08 | 0.95 |
| `stat`s a second, first pass | 327, 323, 339 | 522, 279, 360 | 1.10 |
| files that it reached | 2620, 2581, 2709 | 4174, 2230, 2882 | |
| `stat`s a second, second pass | 525, 568, 816 | 697, 531, 691 | 1.22 |
| files that it reached | 4201, 4542, 6527 | 5576, 4248, 5533 | |
| exit status of `./dev demo` | 0, 0, 0 | 0, 0, 0 | |

For appends, eight Python processes on `cluster up --servers 4 --nodes 2` each add one row of 64 bytes at a time, for 3 s. In every run the table
then held each row exactly once.

For `stat`, one Python thread goes in order through 12,000 sealed files of 200 bytes, on a new mount with `--local 64M`, with two servers and one node.
Each pass starts at the first file and stops after 8 s, so none reached all the files, and the second mixes files seen before with new ones. No `stat` failed.

### A query over 12,000 files did not finish

A trial loads 12,000 Parquet files, has DuckDB sum 120 of them four times through the mount, with a pattern that makes it `stat` them all, and then
`stat`s each itself. It ran last, in what was left of 165 s a run, which was less than its own limit of 100 s. It was cut off all six times.

| | 0c74b1da | 6555eade |
|---|---|---|
| ended after, s, with up to 5 s to stop | 43.0, 38.0, 45.5 | 45.0, 48.1, 59.0 |
| verdict by then | none, none, wrong: a sum of 96 for 120, with no error | none, none, none |

So this gives no time for the trial, and doesn't show that 6555eade passes it.

### Not measured

- Which fix costs what.
- Full scale, more than four servers, links with delay, the alternatives, and anything during or after a fault.
- Single reads and writes of rows, paging under `run`, and the times of the demo's jobs, which [the timings of 0.2](cost-of-the-fixes.md) have.
- Serving's p99, and the promises about p99 and shares.
- A lone appender, and writes through the mount on their own.

## Later fixes: 8c607284 against b895c992

Opening a sealed region again is slower: 22% fewer opens a second, with every new run worse than every old one. A whole run, with all of the below,
takes 4% more CPU time, also with no overlap. Three more medians are worse than the old range, though the ranges overlap: appends (10% fewer),
a cached `table[3]` (15% longer) and serving (6% longer). First opens (12% fewer), the best variant of training (9% longer) and the columnar
program through the mount (8% longer) have medians within the old range.

The commits ran alternately, three runs each with no warm-up, on an idle 32-core AMD EPYC VM with Linux 6.18, over loopback, with no faults.
The host withheld cores for 0.11 to 0.40 core-seconds in the old runs and 0.46 to 0.71 in the new. Each cell has the runs in order.

    ./dev bench --scale 0.1 --runs 1 --seed 2027 --stores fairfetch fairfetch-best --json r.json

Every result was checked, and none was wrong. The scale is smaller than above, so the times can't be compared with those.

| seconds | 8c607284 | b895c992 | ratio of medians | CPU seconds, 8c607284 | CPU seconds, b895c992 |
|---|---|---|---|---|---|
| training | 0.897, 0.631, 0.689 | 0.623, 0.579, 0.609 | 0.88 | 6.0, 5.2, 5.2 | 5.3, 5.1, 5.0 |
| training, best | 0.953, 0.757, 0.803 | 0.874, 0.970, 0.862 | 1.09 | 6.0, 4.7, 5.3 | 5.5, 5.4, 5.2 |
| serving | 0.748, 0.743, 0.789 | 0.765, 0.790, 0.939 | 1.06 | 11.6, 12.0, 12.2 | 12.0, 12.3, 13.6 |
| serving, best | 0.557, 0.489, 0.532 | 0.431, 0.534, 0.544 | 1.00 | 5.0, 5.1, 5.3 | 4.7, 5.3, 5.5 |
| graph | 1.158, 1.131, 1.124 | 1.118, 1.129, 1.303 | 1.00 | 4.6, 4.3, 4.4 | 4.4, 4.6, 5.0 |
| graph, best | 0.447, 0.470, 0.460 | 0.467, 0.446, 0.499 | 1.02 | 2.9, 3.0, 2.9 | 3.1, 3.0, 3.3 |
| columnar | 1.597, 1.682, 1.842 | 2.035, 1.691, 1.751 | 1.04 | 9.2, 9.8, 10.8 | 11.6, 10.0, 10.4 |
| columnar, best (the mount) | 1.758, 1.914, 2.128 | 2.269, 2.063, 2.006 | 1.08 | 13.1, 14.0, 15.2 | 16.1, 14.4, 14.5 |

| what | 8c607284 | b895c992 | ratio of medians |
|---|---|---|---|
| appends a second | 2122, 2367, 1933 | 1911, 1903, 2123 | 0.90 |
| fewest and most appends by one process | 722 to 858, 828 to 982, 692 to 754 | 675 to 752, 681 to 744, 691 to 851 | |
| first opens a second | 443, 464, 341 | 383, 399, 388 | 0.88 |
| later opens a second | 3082, 3105, 2687 | 2320, 2397, 2425 | **0.78** |
| a cached `table[3]`, µs | 0.782, 0.776, 0.806 | 0.899, 0.740, 0.923 | 1.15 |
| the whole run, s | 47.7, 45.7, 48.4 | 47.2, 49.0, 49.4 | 1.03 |
| the whole run, CPU seconds by the host's count | 223.4, 216.6, 228.3 | 231.7, 230.9, 238.1 | **1.04** |

Appends were timed as above, and in every run the table then held each row exactly once. For opens, a job on `cluster up --servers 4 --nodes 2`
stores 100 sealed tables of 1,000 rows of 64 bytes. A new job on node 1 calls `job.open(name).close()` on each once, from one Python thread,
and then goes round them for 2 s. It then reads `table[3]` of one of them once, and times a loop of that read for 1 s. A read after the loop was right.

Not measured: which fix costs what, full scale, p99, `stat`s and writes through the mount, and anything during or after a fault.
