# Every run made while mending floods, weights and tries

All ran on 32-core EPYC VMs with nothing else, by `tools/repeat_drills.py`. "Withheld" is the cores that the host kept back. Times are the worst reader's p99.9 and longest read, in ms.
`docs/fairness.md` at c5affe9c has the runs of the final code. The files on [floods](bugs/flood-of-reads-queues-others-for-threads.md), [the lock](bugs/single-reads-wait-for-a-preempted-batch-thread.md),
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

## Before threads kept off the cores for single reads

Do the promises hold on a noisy or slow path? Links are set to 0.3 Gb/s, and a slow hop has a third of that. Each figure is a run, and a range spans all runs.

| where | path | p99 ratio | share error | link |
|---|---|---|---|---|
| Six machines of 8 cores, round trip 2 to 3 ms: [`slices`](../tools/promise_check/README.md#load-in-phases) | healthy | **1.92**, 1.35, 1.11, 1.33, 1.14; pooled 1.39 | **27**, **58**, 6, 6, 4% | 95% or more |
| | slow | 1.37, 1.30, 1.46; pooled 1.37 | **12**, **15**, **12%** | 85 to 93% |
| | drops | 0.87, 1.39; pooled 0.99 | **14**, **19%** | 91% or more |
| Network namespaces on 8 cores: the same phase | healthy | 0.89 | **14%** in the lightest tenant's first second; the others 1.9% | 100% |
| | slow, at the server's device | **1.54**, with bare TCP at 2.0 | **53%** in that second; the others **12%** | 74 to 91% |
| | slow, at a router | 0.99 | **63%** in that second; the others 7.6% | 86 to 94% |
| Emulated on 8 cores, five runs each: `drill path --slowdown 83 --delay-us 7 --jitter-us 6 --length 3.3` | healthy | 1.09 to 1.28 | 6.1 to 8.4% | 96% or more |
| | slow | 1.05 to 1.22 | 3.2 to 7.2% | 96 to 97% |
| | drops | 1.06 to 1.25 | 4.1 to 6.3% | 93 to 97% |
| Simulated, 0.3 to 25 Gb/s, round trips of 20 µs to 3 ms: `link_study paths 3` | all 64 cases | 1.00 to 1.40 | up to 9.2% | 92% or more, but **55** and **88%** in two recoveries |

On the machines, controls were 0.79 to 1.24, and bare TCP had 2.14 beside the 1.92, and 1.8 to 2.2 on the slow path. Pooled, p99.9 was 15 to 38 ms, against 12 to 18 without prefetching,
and the longest read took 84. `slices` goes by each of six tenants' nominal accuracy. Most of its errors are those of the lightest, which is due 43 blocks a second on a slow path.
In the runs with errors of 27% and 19% the heaviest got too little for up to a second. In the namespaces p99.9 was 2.9 to 4.2 ms and the longest read 9.2, and steady rivals were within 0.9%. Their command is `tools/promise_check/local_phases.sh build/release /tmp/phases 3 10 quiet rivals slices`.
The emulated drill's default run has a third of the reads, and an earlier build broke 3 of 12 of those, at 1.64.

Do the drills hold? These are one to six runs each of `tools/repeat_drills.py` on an idle VM of 32 cores, at the rates that the drills chose.
The times are the worst reader's in the worst run, with prefetching. The table above is from earlier releases.

| drill and case | Gb/s | p99 ratio | share error | link | p99.9, longest read, ms |
|---|---|---|---|---|---|
| `flood plain` | 12.5 | 1.05 | | 97% | 0.19, 0.33 |
| `flood split` | 12.5 | 1.12 | | 97% | 0.20, 0.24 |
| `flood reconnect` | 25 | 1.18 | | **89%** | 0.19, 0.97 |
| `flood demand` | 8.3 | **1.50**, 1.22, 1.28, 1.24, **10.7**, 1.22 | | 94 to 96%, but **84%** in the fifth | 46, 48; else 0.86, 2.2 |
| `share 2`, `30` | 25 | | 0.5, 1.0% | 92, 96% | |
| `share 900` | 12.5 | | 8.4% | 97% | |
| `shrink throttle` | 25 | 1.26 | 0% | 93% | 0.20, 0.36 |
| `shrink kill` | 12.5 | **9.8, 3.6**, 0.80, 1.13, **13.1, 3.1** | 0.2% | **75 to 86%** | 7.4, 14 |
| `path healthy` | 25 | 1.21 | 1.1% | 92% | 0.20, 2.1 |
| `path slow` | 25 | 1.23, 1.22 | 1.2% | 96% | 7.1, 11 |
| `path drops` | 25 | 1.24 | 0.4% | 97% | 1.6, 3.9 |
| `incast one-server` | 8.3 | 0.17 | | 96% | 3.2, 4.5 |
| `incast one-node` | 6.3 | 0.99 | | 87% | 4.6, 6.1 |

The VM's host withheld 0.35 and 0.9 of a core in the broken runs of `demand`, and 0.1 to 0.8 in the runs of `kill`, whose controls were 0.8 to 22. In `one-server`, threads for batches left only an eighth of the cores unclaimed.
With `--take-cores`, an earlier release kept shares, and broke p99 in two runs of three, with controls of 0.5 and 2.8.

## Just after

One run each at 5130929c, where agents' main threads [still yielded](bugs/servers-death-breaks-p99.md), on a busier host than the final runs had.

| case | Gb/s | p99 ratio (control) | share error | link | times | withheld |
|---|---|---|---|---|---|---|
| `flood plain` | 12.5 | 1.08 (1.02) | | 97% | 0.37, 1.3 | 0.26 |
| `flood split` | 25 | **2.9** (1.46) | | 69% | 37, 39 | 1.17 |
| `flood reconnect` | 12.5 | 1.13 (1.10) | | 93% | 0.29, 1.9 | 0.38 |
| `flood demand` | 8.3 | 1.22 (1.01) | | 92% | 1.1, 5.0 | 0.22 |
| `flood eight` | 8.3 | **1.51** (1.05) | | 97% | 0.35, 0.72 | 0.02 |
| `share 2`, `30`, `900` | 25, 25, 12.5 | | 0.5, 1.2, 9.0% | 91, 92, 95% | | 0 to 0.02 |
| `shrink throttle` | 25 | 1.08 (1.03) | 0% | 85% | 0.23, 0.29 | 0.01 |
| `shrink kill` | 12.5 | **4.6** (3.75) | 0.2% | 69% | 4.8, 5.6 | 1.04 |
| `path healthy` | 12.5 | 1.12 (1.06) | 0.4% | 97% | 0.47, 1.3 | 0.05 |
| `path slow` | 25 | 1.20 (1.09) | 3.3% | 96% | 2.7, 5.7 | 0.03 |
| `path drops` | 12.5 | 1.19 (0.93) | 0.3% | 94% | 3.2, 5.4 | 0.03 |
| `incast one-server` | 5 | 0.15 (0.21) | | 97% | 2.0, 3.3 | 0.14 |
| `incast one-node` | 6.3 | 1.21 (1.08) | | 87% | 5.9, 11 | 0.09 |

Short runs in turn on a quiet host showed no cost of the fix at 25 Gb/s. Each is a p99 ratio and the link's use.

| | `shrink throttle` | `flood split` | `shrink kill`, at 12.5 |
|---|---|---|---|
| Before | 1.43, 92%; 1.20, 95% | 1.19, 93% | |
| 5130929c | 1.29, 95%; 1.24, 93% | 1.16, 93% | |
| Yielding only with no core | 1.18, 94%; 1.27, 94% | | 0.67, 78% |
| That, and prefetches leave only an eighth of the cores | **2.3**, 94%; 1.18, 92% | 1.21, 93% | 0.96, 84% |

On the final code, 19 reproductions of earlier faults of the link and the node ran three times, two at once on 16 cores each. All passed but one: on slices of 4 MiB, `auto` took 1.03, 1.11 and 1.11 times as long as `off`, where 1.03 is allowed.
Neither that nor the one break of `flood reconnect` was traced, and the former was not timed before the fix.

## Other figures that stood in the manual

- `fairfetch bench scenarios/slice.toml --promises --stop-after 3 --repeats 3` gave p99 ratios of 1.11, 1.17 and 1.11.
- While one of four servers was drained, three floods at 0.25 Gb/s kept two thirds of their rate in the worst half second.
- One scan, simulated at 0.3 Gb/s and a round trip of 2.6 ms, filled 97% of its link under `auto` and 98% under `readahead`.
- After a dip behind a real token bucket, the link was 38 to 67% full, with p99 ratios of 1.05 to 1.15.
