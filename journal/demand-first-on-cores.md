# Demand first on a server's cores

**Problem.** In the main job a server has two cores. The probe's p99 ratio was 1.60, and `ff-batch` waited for a core as long as it ran, while `ff-bulk` spent 0.46 of one on the flood. [It seemed](where-the-time-goes.md#what-stands-in-the-way) that prefetching took cores from demand.

Figures are real processes on EPYC VMs whose kernel ticks every 4 ms, with seed 11. The variants and the stamps are in 02e97343, whose `tools/whole_programs/trial.py` runs them in turn on one cluster.

## Where slow reads waited

Each single read was stamped when the agent sent it, when the server read it, when the server began its answer, and when that arrived. The slowest 2% spent 2,195 µs on the way out, 116 at the server and 301 on the way back.
The kernel's count of the thread's waits showed that two thirds of the first was `ff-demand` waiting for a core. So I laid `perf`'s record of context switches beside the stamps, on two servers.

| who had the core, as a mean over 113 waits of more than 0.8 ms | µs |
|---|---|
| `ff-batch` | **940** |
| Nobody | 299 |
| `ff-write` | 277 |
| `ff-bulk` | 137 |
| `ff-server` | 136 |

**It was hardly ever the flood.** Threads for batches asked for the same 100 µs slices as those for single reads, so a woken `ff-demand` did not preempt them. And the kernel notices the end of a slice only at its next tick, unless something else happens on that core. So one batch of sums kept the core for 1 to 4 ms.
The flood only made that likelier, by leaving the other core idle less often.

## What was changed

1. Threads for batches of reads have slices of 300 µs. A single read preempts them, and they preempt writes and prefetches, which have the kernel's default.
2. Between pieces of work, and with no lock, the threads for batches and prefetches read their own CPU time. That makes the scheduler end a slice that is over. It covers the reads that woke when they had just had more than their share, and so could not preempt.

Neither needs privilege or changes any thread's share of a core, so no holder of a lock can starve, and nor can a flood.

| the probe's p99 from the agent's send to the answer, µs | two servers, on a busy machine | the whole job, on 32 idle cores |
|---|---|---|
| 0.7.0 | 2,655, 3,104 | 2,137, 2,331 |
| Longer slices alone | 2,413 | |
| Ending slices alone | 1,877 | |
| **Both** | 1,823 | **1,306, 1,742** |
| Both, with prefetching off | 987 | 1,467 |

Timed in the probe, whose own core is busy too, the last column is 2.53 and 3.01 ms before, 1.71 and 2.57 after, and 1.81 with prefetching off. That column also has [the new polling](polling-for-latency.md).
On the busy machine, reads with no flood gained even more, so there the ratio is still over 1.5.
The programs' geometric mean went from 8.13 and 9.35 s to 7.75 and 8.85, each against its neighbour in time. The machine drifted by more than that between the pairs. The flood kept its 7.4 Gb/s.

## Lowering the flood's priority gains little

One run each of the whole job. *Waits* are hundredths of a core. The host withheld cores in the first sitting, most of all in the starred run.

| `ff-bulk` | programs' mean, s | flood, Gb/s | links | waits of `ff-write` | of `ff-batch` |
|---|---|---|---|---|---|
| As it is | 7.82 | 7.3 | 81% | 21 | 51 |
| `SCHED_IDLE`* | 10.30 | 3.7 | 51% | 13 | 34 |
| Nice 10, with less polling | 7.65 | 6.6 | 75% | 15 | 38 |
| *Second sitting, with both changes:* as it is | 7.75, 8.85 | 7.4, 7.3 | 79%, 73% | 20, 20 | 54, 50 |
| `SCHED_BATCH` | 7.92, 8.41 | 7.1, 7.2 | 76%, 75% | 17, 20 | 51, 51 |
| Nice 5 | 8.13 | 7.0 | 74% | 17 | 44 |
| Prefetching off | 7.63 | | 33% | 7 | 34 |

Even with no flood `ff-batch` waits 0.34, for its twin and for writes. No priority showed a gain beyond the noise, and each left the links emptier. They are also unsafe: that thread takes the lock that writes and leases need, and it rebuilds copies. Beside other busy programs it would keep the lock while it starved.

| also tried, one or two runs each | outcome |
|---|---|
| `ff-bulk` yields after each turn, so never with the lock | `ff-batch` waited 22 in place of 28, and the flood lost 5%. Reads' p99 did not move. Beside a busy program each yield would give away a whole slice. |
| Slices of 20 ms for `ff-bulk` | No gain. |
| Nice -10 for the threads of reads | 7.42 s against 7.82, and a p99 of 1,667 µs against 2,019. It needs privilege. |
| Twice the [leeway](long-sends.md#leeway) | The flood got 8.1 Gb/s for the same CPU, but shares were 4.6% off in place of 1.2%. |
| Prefetches look again after 100 µs in place of 5, when demand has the link | I expected a storm of wake-ups. But the thread takes only 3,400 turns a second, for 4,700 sends. |

## What a prefetched byte costs

`ff-bulk` takes about 90 µs for a send of 49 KB. Its profile has no large part that is ours, so nothing was changed.

| | part |
|---|---|
| Sending, with the bridge, the bucket and the receiver's TCP | 34% |
| Other system calls: sleeping, timers, receiving | 16% |
| Copying blocks that may be written, with the waits for memory | 9% |
| Spinning for the lock, and reading the clock | 7% |
| Checking stored blocks in the background | 4% |
| The rest, with no function above 3% | 30% |

It takes 0.09 of a core with no flood at all. Only longer sends would halve the rest, and those stand ahead of reads on the wire.

## The drills

One binary that can switch both changes and the new polling off (6d3f746d), in turns on 32 idle cores, with `--length 0.4`. Each entry is a p99 ratio and the link's use. No read was wrong. **Bold** fails the drill.

| drill | Gb/s | before | after |
|---|---|---|---|
| `flood demand`, while the host withheld 0.3 to 0.7 cores | 8.3 | 1.41, 1.38, 1.38; 95 to 97% | 1.36, 1.42, 1.37; 95 to 96% |
| `flood plain` | 25 | 1.10; **87.9%** | 1.11; **89.9%** |
| `flood eight` | 8.3 | **1.97**; 98% | **1.96**; 98% |
| `incast one-node`, with controls of 2.77 and 0.21, which decide nothing | 6.3 | 1.23; 88% | 0.32; 90% |
| `incast one-server` | 8.3 | 0.45; 95% | 1.04; 94% |
| `shrink throttle` | 25 | 1.16; 92% | 1.26; 91% |
| `shrink kill` | 12.5, then 25 | 1.03; 93% | 0.87; **49%** |
| `share 30` | 25 | | shares 1.3% off; 92% |

A drill chooses its own rate. The second `kill` chose 25 Gb/s, where earlier runs have had 12.5 at most, and its surviving server did not fill that. So that pair can't be compared, and I don't know whether the changes affect the choice.

On 16 cores of a busy machine, `flood demand` gave 1.35 to 195 in sixteen runs with all or part of the new polling, with controls of up to 143, and 1.4 to 1.7 with the old. In the runs that I read, the probes' reads were slow with prefetching off too, and other readers on the same nodes were not.
A record of context switches showed the kernel's `kdamond` taking a reader's own core for 10 ms at a time. That explains such runs, but not why the five with the old polling escaped it.
