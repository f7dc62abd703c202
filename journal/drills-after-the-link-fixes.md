# Every run made while mending floods, weights and tries

All ran on 32-core EPYC VMs with nothing else, by `tools/repeat_drills.py`. "Withheld" is the cores that the host kept back. Times are the worst reader's p99.9 and longest read, in ms.
[fairness.md](../docs/fairness.md#results) has the runs of the final code. The files on [floods](bugs/flood-of-reads-queues-others-for-threads.md), [the lock](bugs/single-reads-wait-for-a-preempted-batch-thread.md),
[the order of sends](bugs/single-reads-go-in-their-sockets-order.md) and [a server's death](bugs/servers-death-breaks-p99.md) have their own comparisons. These are the rest. Most had tracing on, and many floods were a third as long as usual.

| code | case | Gb/s | p99 ratio | link | times | withheld |
|---|---|---|---|---|---|---|
| Floods stay batches | `flood demand` | 8.3 | 1.18 | 97% | 0.23, 0.38 | 0.01 |
| | `path slow` | 25 | **1.61**, 1.45 | 96, 97% | 7.8, 9.9; 1.6, 2.9 | 0 |
| | `path drops` | 25 | 1.47 | 98% | 3.1, 6.3 | 0 |
| | `shrink throttle` | 25 | 1.24 | 93% | 0.20, 0.54 | 0 |
| | `incast one-node` | 6.3 | 1.09 | 85% | 0.37, 0.50 | 0.02 |
| And ordered sends, and tries that only raise with proof, on a busy host | `flood demand` | 8.3 | **6.1** | 95% | 5.2, 7.6 | 0.37 |
| | `flood demand` | 12.5 | **15.7** | 50% | 8.1, 8.7 | 1.53 |
| | The same, batches claiming any core | 12.5 | **8.0** | 79% | 3.5, 4.0 | 0.89 |
| | The same, sends not ordered | 12.5 | **3.1** | 86% | 1.9, 2.3 | 0.36 |
| | Eight reads a node; sends not ordered | 12.5 | **38; 38** | 69; 79% | 11, 12; 13, 20 | 0.94; 0.46 |
| | `flood plain` | 25 | 1.34 | 74% | 0.57, 1.5 | 1.04 |
| | `shrink kill`, with a p99 of 3 to 6 ms unloaded | 12.5 | **1.63**, 0.87, 1.17 | 51, 65, 72% | 7.3 to 9.3, 14 | 1.4 to 3.2 |
| | `shrink kill` | 8.3 | 1.24 | 89% | 6.2, 8.1 | 0.48 |
| | `path slow` | 25 | 1.13, 1.24 | 95, 93% | 2.3, 4.2; 4.2, 4.4 | 0.01 |
| | `path drops` | 25 | 1.31 | 93% | 1.1, 3.2 | 0.01 |
| | `shrink throttle` | 25 | 1.14 | 85% | 0.27, 0.75 | 0.04 |
| And the way round the lock, and tries that also lower only with proof | `flood demand` | 8.3 | 1.23, 1.30 | 97% | 0.25, 0.53; 0.37, 0.52 | 0.01 |
| | `flood demand` | 12.5 | 1.27 | 89% | 0.24, 0.27 | 0.02 |
| | `flood plain` | 25 | 1.09 | just under 90% | 0.17, 1.3 | 0.01 |
| | `path slow` | 25 | 1.18 | 96% | 4.7, 8.0 | 0 |
| | `path drops` | 25 | 1.30 | 96% | 3.7, 6.5 | 0 |
| | `shrink throttle` | 25 | 1.13 | 91% | 0.16, 0.23 | 0 |
| | `incast one-server` | 8.3 | 0.17 | 96% | 3.2, 4.5 | 0.01 |

Sixteen reads at once beside an incast of 150 jobs gave 1.15 and 1.40. A real token bucket that dips gave 1.15, with the link 61% full after each dip.

`fairfetch sim scenarios/tarnwell.toml --promises --size 0.25 --length 0.5 --crowd 1.5` was stopped unfinished after nine minutes on a busy machine. What the changes cost jobs that read long batches was not timed.
