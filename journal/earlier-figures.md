# Figures of earlier releases

These stood in the manual until the read path that they measured had been replaced. None has been measured again. Machines are AMD EPYC VMs, and **bold** breaks a promise.

## Jobs that read blocks

From here on, figures are of release 0.1.0, from real processes at full rate on a 32-core AMD EPYC virtual machine, with a quarter of each job's data local
and, unless said otherwise, emulated 25 Gb/s links. Every read was checked, and none was wrong. A job's time is its median over three
alternating runs, and means are geometric. [scenarios/README.md](../scenarios/README.md) describes the jobs.

![Times as fast as the best alternative, by class](headline.svg)

The aim of twice as fast is **missed** in every class. The two bars for rows are that release's time in read calls, over loopback, in eight cases with
rows of 96 and 384 bytes. [figures-of-0.3.0](figures-of-0.3.0.md#rows) has the present figures for rows.

    ./dev build && tools/measure.sh results headline    # about 6 minutes

The 17 jobs that read blocks (`scenarios/reporting.toml`) run four at a time on 4 servers, with 10 µs of delay each way and no
hints. Each is compared with the fastest of no prefetching, Linux's readahead, and Leap with a window of 8 or 64. Those policies
are rebuilt inside fairfetch, with its cache and transport, since the originals need a kernel or RDMA.

| class | best alternatives | times as fast | in the worst job | as `off` | as Leap |
|---|---|---|---|---|---|
| graph | readahead, off | 1.30 | 0.94 (components) | 3.95 | 2.2 |
| embedding | off, leap | 1.27 | 0.93 (hashed) | 1.38 | 1.3 |
| columnar | leap64, readahead, leap | 1.31 | 0.94 (hash_join) | 5.34 | 2.2 |
| index | readahead | 1.42 | 1.42 (btree_ranges) | 3.83 | 1.7 |
| synthetic | leap64, readahead | 0.99 | 0.99 (noise) | 1.01 | 1.0 |

- History can't predict first-time walks or hashed lookups, which need hints or batches. `hashed` takes 1.08 times as long as under `off`, for an aim of 1.03: **missed**.
- Demand p99 is at most 1.23 times that under `off`, in the jobs with 10,000 demand reads or more. `merge_runs` has about 340, and its p99 was 1.4 to 28 times that.
- Traffic is 1.21 times that under `off`, against 1.51 for readahead and 2.02 for Leap.

These jobs use other algorithms than the tuning set, but their results were seen during development. The parts `local`, `helped`
and `public` of `tools/measure.sh` run other cache sizes, hints and batches of blocks, and public data.

## Rows and blocks together

In `scenarios/mixed.toml`, six jobs gather 4 million rows each and compute for 200 ns a row. They share two freshly loaded servers with
three jobs that read blocks and a 15%-accurate flooder. Delays are each way.

Does demand p99 stay within 1.5×? `fairfetch bench scenarios/mixed.toml --promises --repeats 4 --stop-after 1.6` alternates four runs with four that don't
prefetch. `tools/measure.sh results promises` adds four rivals that keep one link full, with rows and with blocks, at 100% and 15% accuracy. Every core then has a
polling thread, unless `--threads 1` frees two. **Beside the rivals the promise broke in two of six sets of runs.** Their shares were within 4.2%, where that was recorded.

| load | delay | worst ratio, runs pooled | its control | worst in each run |
|---|---|---|---|---|
| the jobs and the flooder | 5 µs | 1.11 | 0.94 | 1.08, 1.22, 1.12, 1.23 |
| | 20 µs | 1.11 | 1.00 | 1.07, 1.22, 1.33, 1.18 |
| | 50 µs | 1.12 | 1.08 | 1.16, 1.26, **1.71**, 1.12 |
| with the rivals | 5 µs | **3.90** | 1.29 | 1.35, **1.88**, **37**, **2.66** |
| | 20 µs | 1.17 | 0.99 | 1.06, 1.04, **1.65**, 1.45 |
| | 50 µs | 1.46 | 1.06 | **1.60**, **1.79**, 1.42, 1.39 |
| the same, with `--threads 1` | 5 µs | 1.42 | 0.88 | **25**, **1.55**, 1.26, 1.30 |
| | 20 µs | **1.67** | 0.93 | 1.39, **1.75**, **2.20**, 1.12 |
| | 50 µs | 1.16 | 0.90 | 1.38, 1.21, 1.23, 1.16 |

The worst are mostly the probes, which stalled for up to 26 ms. Simulated with the rivals at 5 µs, the worst ratio is 1.13, with a p99.9 of 60 µs and a longest read of 133.

## Single reads and writes

    cmake --preset release && cmake --build build/release --target data_path
    build/release/bin/data_path tcp memcached latency hits idle crowd scan slices

Real processes over loopback, with no emulated link. Each figure is the median of three runs, with their range.

| on 12 cores of an AMD EPYC VM | measured | target |
|---|---|---|
| bare TCP round trip of 4 KB, p50 | 15.4 µs (14.2 to 15.9) | |
| memcached get, p50 | 42 µs (36 to 50) | |
| a miss, p50 | 22 µs (21 to 22) | 1.3 × bare TCP: **missed** |
| a replicated write, p50 | 51 µs (45 to 51) | 2.5 × a miss: met |
| a warm hit | 132 ns (124 to 165) | 150 ns: met |
| batched writes from one thread (`job_costs write 4`, two servers) | 187k/s (185k to 190k) | 200k/s: **missed** |
| an idle server; an idle agent | 0.6% and 0.3% of a core | 1%: met |

That table is from before the present read path, and has not been measured again. [figures-of-0.3.0](figures-of-0.3.0.md#rows) has the present figures for a miss, for scans and for batches of rows.

## Simulated Tarnwell

| one run each | million blocks/s used | links' mean use | p99 ratio | share error |
|---|---|---|---|---|
| Tarnwell | 39.5 | 36% | 1.39, for the worst of 380 tenants | 0.2% |
| `--length 0.15` | | | 1.26 | 0.1% |
| `--crowd 1.07` | 39.1 | 29% | **2.2**, for 6 of 422 | 0.4% |
| `--size 0.25 --length 0.5` | 10.2 | 45% | 1.22 | 0.1% |
| and `--crowd 1.5` | 14.1 | 56% | **2.3**, for 20 of 150 | 0.2% |
| or `--crowd 3` | 16.7 | 78% | **3.0** | 1.9% |
| or `--crowd 2.4 --free-work` | 19.5 | 86% | **2.1** | 3.5% |
| or `--crowd 3 --free-work` | 19.8 | 87% | **4.8** | **12%** |

Tarnwell's worst tenant has a p99 of 866 µs, a p99.9 of 1,249 and a longest read of 1,630. The two rows at a quarter of the size and up to 1.5 times the jobs are from 0.2.1, the first two from 0.2.0, and the others from 0.1.0.
At 1.5 times the jobs, the tenants that break p99 share a node with a trainer of shared rows, whose invalidations hold the agent's thread for up to 650 µs a step. They wait for it as often without prefetching, but among more reads. The worst has a p99.9 of 480 µs and a longest read of 743.
Neither full run reaches 40 million.
If an incast's jobs miss fewer than about 100 times in all, their first read is their p99. With 200 jobs that is 1.33 times the baseline: 355 µs, with a p99.9 of 526 and a longest read of 557. With 300 it is **2.33**: 600, 756 and 794.

Daemons' threads are charged for each message, block and row, unless you give `--free-work`. A step that grows with a cache or a store costs nothing.
Against medians of three real runs of `scenarios/tuning.toml --only bfs,pagerank,scan,train`:

| the simulator's | prefetching off | on |
|---|---|---|
| Blocks fetched | within 2% | within 5% |
| Job times | 5 to 16% short | 18 to 32% short |
| p99 | 53 µs, against a real 93 | 53 to 60 µs, against 134 to 162 |

With Tarnwell's `jitter_us = 3` its p99 is 85 µs.

## On one machine

    cat scenarios/slice.toml scenarios/slice-trouble.toml > trouble.toml
    fairfetch bench SCENARIO --promises --stop-after SECONDS --repeats 10

| real processes on 32 cores | seconds | thousand blocks/s | runs that kept p99 | p99 ratio | share error |
|---|---|---|---|---|---|
| `scenarios/slice.toml`: a sixtieth, at full rate | 3 | 702 to 801 | **6 of 10** | 1.25 to **3.9**; pooled, 1.48 | no rivals |
| `trouble.toml`: with flooders, an incast and a death | 3 | 576 to 652 | **3 of 10** | 1.29 to **7.8**; pooled, **1.62** | up to 2.5% |
| `scenarios/tarnwell-scaled.toml`: 520 daemons, 200 times slower | 30 | 144 to 154, for an aim of 200 | **0 of 3** | **3.4 to 6.9** | up to 5.9% |

The pooled controls were 0.93 to 1.04. With 520 daemons the processors are nearly full, and the jobs that read blocks break p99. The probes stay within 1.18.

`build/release/bin/control_load 120 400 900 3 1` tries the control plane at full size, and `store_scale BLOCKS` a full server's bookkeeping.

## Separate machines

[The promise check's phases](../tools/promise_check/README.md#load-in-phases), with `--one-core --gbps 0.16 --slowdown 20`. Each machine has 8 cores, two servers and seven agents.
Tunnels join them, with a round trip of 2 to 3 ms, and their hosts withheld up to 4 cores. Three runs are pooled, but for `slices` and `kill`, which ran once.

| machines; servers and nodes | 10; 20 and 70 | 30; 60 and 210 | 60; 120 and 420 |
|---|---|---|---|
| Blocks/s from a server under `scans` | 4,390 to 4,460 | 4,240 to 4,300 | 3,990 to 4,110, or 92% |
| The same without prefetching | 2,660 to 3,170 | 2,360 to 2,480 | 1,800 to 2,090 |
| p99 ratio: `slices`, one full link | 0.90 | 1.03 | 1.12 |
| `scans` | **2.2** | **2.0** | **1.8** |
| `incast`; the hot server's probes alone | **2.0**; 0.99 | **2.8**; 0.43 | **2.7**; 0.40 |
| `kill` | **3.2** | 1.11 | **1.9** |
| `jobs`: column scans; the others | undecided | **4.9**; 1.24 | **4.0**; **1.75** |
| Their control, off against off | 1.7 to 2.2 | 0.93 to 1.30 | 0.78 to 0.95 |
| Share error | **11%** | **54%** | **209%** |

The first two share errors lie in a flood's first 0.1 s. In the third, a tenant on a machine that had lost half its cores got a sixth of its share.
Scans of three two-core servers still break p99, by **1.8** (control 1.12).

| seconds for 100,000 reads: median of three | policies | 10 machines | 30 | 60 |
|---|---|---|---|---|
| Column scan | `auto`, `readahead`, `off` | 239, 230, 524 | 226, 229, 685 | 245, 231, 779 |
| PageRank | | 356, 346, 373 | 441, 428, 467 | 578, 544, 609 |
| Embedding lookups, hinted but for `off` | | 65, 66, 82 | 66, 66, 96 | 112, 92, 139 |
| Neighbour sampling | | 106, 97, 85 | 106, 109, 100 | 178, 152, 143 |

`auto` is no faster than the rebuilt `readahead` here, and up to 22% slower. These jobs run for 10 s, too short to learn a history. Only `off` has no flooder.

Not measured: separate machines at full rate, and one daemon on each of 520 machines, where an incast last broke p99 by **26**.

## The independent check

With release 0.1.0, on 11 AMD EPYC VMs with a round trip of 3 ms, six runs checked 96 million reads and 21 million writes of blocks and rows, under 102 faults: power losses,
partitions, pauses, clock steps, restarts, bad disks, and two servers lost at once. No read was wrong, no add was lost or repeated, and no call failed for one
server's fault. One run failed the check of hints after a drain, which has not shown again.

The table includes batches, of up to 256 blocks or 4,096 rows. With an agent cut off, the slowest write of a single block took 504 ms.

| fault | slowest call on a healthy host, ms: read | write | gather | scatter or add | sealed read |
|---|---|---|---|---|---|
| None, or a clock step | 124 | 152 | 1,018 | 113 | 80 |
| A server is killed, drained or restarted | 570 | 465 | 826 | 548 | 102 |
| A server is paused or cut off | 440 | 470 | 967 | 409 | 115 |
| A server loses power | 874 | 869 | 1,094 | 885 | 59 |
| An agent is killed, stopped or paused, or loses power | 508 | 520 | 787 | 492 | 129 |
| An agent is cut off | 675 | 691 | 675 | 506 | 67 |
| One controller fails, or all lose power | 97 | 102 | 451 | 97 | 78 |
| An agent on every host restarts | 962 | 942 | 976 | 967 | 966 |
| All servers restart, or pause for 1.5 s | 1,977 | 2,003 | 2,042 | 1,923 | 1,514 |

On hosts with several times more busy threads than cores, no answer was wrong either, but hints stopped for seconds and one server's fault
[made calls time out](independent-check.md#rows-workers-and-attaching-again).

## The fault simulator

As recorded at aca604ea, none of seeds 1 to 100,000 failed. They checked 436 million operations, and reached 242,562 resets.
As recorded at f1575c96, nor did 4,000 from 1,000,000,000, or 4,000 from 2,000,000,000, in which every damaged block must be mended.
