# The figures of release 0.7.0

These are all the figures that the manual of release 0.7.0 gave, each with its own commit and method.

**In the main job, programs take 0.72 to 0.83 of the time of their best alternatives, and training 1.3 to 1.4 times as long. The aim of half their time is missed, and the probe's p99 broke its promise.**

benchmarks.md describes the programs and the stores. Each store has four servers, and a quarter of the data is local.
The alternatives keep one copy of the data, and fairfetch keeps two. Every result was checked, and none was wrong.
Unless a section says otherwise, these are real processes at commit b87e8f67, on an otherwise idle 32-core AMD EPYC virtual machine. Nothing was tuned on their seed, and no run is left out.

## The main job

    sudo ./dev bench --main-job --timeline --runs 1 --stores fairfetch alternatives off --seed 2027

Four programs run at once beside a flooder, on links scaled to 4 Gb/s, and each host has cores of its own. Three runs alternated with three of release 0.6.0.
The host withheld 27 core-seconds in run 2, 7 in one run of 0.6.0, and 2 at most in the others.

| | run 1 | 2 | 3 | 0.6.0 |
|---|---|---|---|---|
| **Times over the alternatives', geometric mean** | **0.72** | **0.83** | **0.76** | 0.91, 0.85, 0.94 |
| The worst program's, which is training | 1.29 | 1.38 | 1.26 | 1.58, 1.41, 1.58 |
| CPU seconds of all processes: fairfetch, alternatives | 223, 117 | 243, 120 | 223, 100 | 255, 236, 265 |
| Servers' links full, with headers (the alternatives': over 99%) | 80% | 74% | 80% | 62%, 64%, 60% |
| The flooder's Gb/s: fairfetch, alternatives | 7.3, 9.0 | 6.8, 9.1 | 7.3, 8.8 | 3.9, 3.7, 3.7 |
| Worst share error | 1.2% | 1.4% | 1.2% | 3.0%, 1.5%, 1.8% |
| The probe's p99 over that with prefetching off | 1.13 | **1.92** | 1.37 | |

| program | fairfetch, seconds | 0.6.0 | prefetching off, and no flood | alternative | MB in: fairfetch, alternative | prefetched |
|---|---|---|---|---|---|---|
| training | 12.2 (12.2-13.6) | 14.8 (13.4-15.4) | 10.3 (10.2-10.6) | 9.7 (9.4-9.8) | 1,410, 4,000 | 0% |
| serving | 8.4 (8.2-10.0) | 7.9 (7.8-8.9) | 7.5 (7.5-8.0) | 11.9 (11.3-12.0) | 1,640, 2,380 | 0% |
| graph | 4.7 (4.7-5.2) | 4.9 (4.4-5.6) | 4.4 (4.3-4.5) | 10.9 (9.9-10.9) | 1,160, 1,600 | 6% |
| columnar | 8.1 (8.0-9.8) | 13.0 (12.9-14.1) | 7.5 (7.4-8.1) | 11.5 (11.0-11.6) | 1,020, 1,410 | 0% |

Those are medians, with the best and the worst run in brackets. Training also sends 1,870 MB, against 4,120. Serving and the graph are no faster than in 0.6.0, beside a flooder that gets twice as much.

Shares held in all three runs, and the flooder never ran dry. **The p99 promise broke:** over the three runs together the probe's ratio is **1.60**, with a control of 0.99, and the links were not even full.
Its slow reads were 913 of 75,814 with prefetching on, and 267 of 61,926 with it off. The withheld cores may explain run 2, in which training's and serving's misses also had ratios of 1.55 and 1.53. All the programs' other ratios were 1.09 to 1.39.

| p99, p99.9 and longest, ms | run 1 | 2 | 3 |
|---|---|---|---|
| Probe | 2.3, 5.6, 12 | 3.9, 7.4, 15 | 2.7, 13, 35 |
| with prefetching off | 2.0, 4.8, 8.3 | 2.0, 5.2, 11 | 2.0, 5.5, 12 |
| Bare probe beside it | 3.4, 5.7, 7.5 | 4.0, 6.5, 9.4 | 3.4, 6.5, 13 |
| with prefetching off | 3.5, 5.3, 6.1 | 3.4, 5.6, 6.4 | 3.6, 5.1, 8.6 |
| Probe on the alternatives | 4.5, 7.2, 12 | 4.6, 7.0, 12 | 4.4, 6.3, 10 |
| Serving's requests | 13, 18, 24 | 17, 23, 27 | 13, 18, 23 |
| with prefetching off | 12, 17, 19 | 15, 22, 28 | 12, 16, 20 |
| on the alternatives | 22, 31, 129 | 21, 30, 151 | 21, 32, 64 |

A fourth run, of fairfetch alone, met a host that withheld 270 core-seconds in 81 s. The programs took 25, 21, 10 and 19 s. The probe's p99 was 54 ms, and the bare probe's 20.
The flooder ran dry 219 times, and its shares were off by up to **28%**.

[The journal](where-the-time-goes.md) says where the time goes.

### Other links

Each is a single run, with no case of prefetching off, so p99 is not judged. Seconds are those of training, serving, graph and columnar.

| options | times over the alternatives' | the worst program's | seconds on fairfetch | on the alternatives | CPU over theirs | links full: fairfetch, alternatives | worst share error |
|---|---|---|---|---|---|---|---|
| `--flooding-nodes 0` | 0.90 | 1.15, serving | 10.2, 7.7, 4.6, 7.4 | 10.4, 6.7, 8.4, 6.8 | 1.7 | 38%, 46% | |
| `--gbps 2` | 0.49 | 0.72, training | 13.1, 9.5, 7.1, 9.4 | 18.3, 20.8, 15.3, 25.2 | 2.1 | 92%, 100% | 7.0% |
| `--gbps 8` | 0.95 | 2.45, training | 11.9, 8.0, 4.1, 7.9 | 4.9, 9.9, 8.8, 8.9 | 1.6 | 57%, 100% | 2.8% |

Faster links and `--servers 32` were last run at commit c89baa11, whose mean at 4 Gb/s was 1.64 to 1.97. It had 2.39 at 16 Gb/s and 2.24 at 25, and broke shares at both. The machine carries about 15 Gb/s a server for the alternatives.

## Block jobs

    fairfetch bench scenarios/reporting.toml --at-once 4 --length 0.35 --seed 2027

**These 17 jobs take 0.78 to 0.86 of 0.6.0's time, but still about 1.2 times as long as at commit 6823144.** The first two builds took turns, at full rate. The third ran on another machine of the same kind.

| commit | geometric mean in each run, ms | `noise`, ms |
|---|---|---|
| b87e8f67 | 563, 571, 531 | 837, 886, 859 |
| Release 0.6.0 | 654, 734, 626 | 903, 1,326, 1,381 |
| 6823144 | 460, 480, 475 | 772, 752, 809 |

No job's median is more than 1% above 0.6.0's. `components` and `grid_rank` gained most, at 0.50 and 0.62.

Before the last change to polling, `auto` took 0.68, 0.79 and 0.79 of the time of `readahead`, which is Linux's policy rebuilt inside fairfetch. It fetched 1.27 to 1.28 times as much as `off`, and its worst job took 1.02 to 1.14 times as long as with `off`.
[The journal](spare-cores.md#on-32-quiet-cores) has those runs, with other cache sizes and the public data.

## On many machines

**With 120 servers and 104 tenants on a slow network, the programs take 1.15 times as long as their alternatives, and training 2.5 times.**

This is one run of each side of `machines.py` at commit 1acbd224, on 255 separate virtual machines, 30 of them flooders. Every link was held to 1.5 Gb/s, a round trip took 4 ms or more, and the machines' speeds differ.
All tenants finished, and one began 16 s late. The flooders got 35% of their links, against 88% on the alternatives. [The journal](where-the-time-goes.md#255-separate-virtual-machines-in-070) says where the time goes.

| seconds, of 26 tenants each | fairfetch: median, last | alternative: median, last | ratio of medians |
|---|---|---|---|
| training | 62, 133 | 25, 39 | **2.49** |
| serving | 42, 70 | 37, 57 | 1.15 |
| graph | 21, 29 | 30, 40 | 0.69 |
| columnar | 23, 62 | 25, 55 | 0.89 |

## Whole programs

    ./dev bench --seed 2027 --runs 1 --stores fairfetch fairfetch-best parameter-server nginx

Here each program runs alone, at full rate over loopback, and every one takes longer on fairfetch than on its best alternative. **Each figure is a single run.**
CPU seconds are those of all processes, spinning included. On a host with this many idle cores the daemons poll.

| program | store | seconds | over the alternative | CPU seconds | a request's p99, p99.9 and longest, ms |
|---|---|---|---|---|---|
| training, 3.41 GB | **fairfetch** | 10.30 | 4.3 | 170.9 | |
| | **fairfetch-best** | 7.08 | 3.0 | 112.4 | |
| | parameter-server | 2.38 | | 16.5 | |
| serving, 3.36 GB | **fairfetch** | 7.00 | 2.2 | 157.1 | 12.6, 16.6, 20.7 |
| | **fairfetch-best** | 4.78 | 1.53 | 88.1 | 9.7, 12.9, 15.1 |
| | parameter-server | 3.12 | | 14.5 | 6.6, 9.5, 14.2 |
| graph, 1.53 GB | **fairfetch** | 7.05 | 2.3 | 42.2 | |
| | **fairfetch-best** | 3.35 | 1.11 | 31.5 | |
| | parameter-server | 3.02 | | 8.8 | |
| columnar, 1.55 GB | **fairfetch** | 13.30 | 1.64 | 134.6 | |
| | **fairfetch-best** | 8.86 | 1.09 | 79.4 | |
| | nginx | 8.10 | | 45.0 | |

On `fairfetch-best`, training's steps take 4.2 s and its checkpoint 0.9. Through the mount, Polars takes 2.1 s against 3.7 on nginx, but DuckDB 3.9 against 1.7.
Some figures are worse than at commit 70242e4f. Serving on `fairfetch-best` took 1.27 times its alternative's time there, with 34 CPU seconds, and columnar through fsspec 1.41 times, with 61.

The other stores were last run at commit edbd1d6d, three times each. These are their median seconds:

| | local | local-best | others |
|---|---|---|---|
| training | 5.11 | 2.27 | |
| serving | 3.17 | 2.08 | valkey 5.49 |
| graph | 3.03 | 1.50 | |
| columnar | 4.68 | | fsspec 9.08 |

## Other measurements

fairness.md has the figures for p99 and shares, and faults.md those for failovers. scale.md has the simulated Tarnwell, snapshots.md restores and checkpoints, and keyed.md keyed tables.
Serving beside trainers of its own table has four times the p99 that it has alone: 39 ms against 9.6, where 0.6.0 had 29 against 11.1. Those are [single short runs](serving-and-the-nodes-side.md#serving-beside-trainers-of-its-own-table-got-worse) at 4 Gb/s, on a busy machine, with answers unchecked.

The commands below were not run at these commits. [In 0.3.0](figures-of-0.3.0.md), most targets for rows, writes, graphs and files were missed.
`./dev test release` builds the programs that are in `build/release/bin`.

| to time | run |
|---|---|
| The whole programs on many servers | `./dev bench --servers 32 --scale 0.25 --programs training serving graph` |
| The mount, fsspec and `put` | `./dev bench --files` |
| Serving beside two trainers | `tools/whole_programs/serving_beside_training.py` |
| Writers during a snapshot | `tools/time_snapshots.py` |
| Reads of rows, beside memcached and bare TCP | `tools/rows/targets.py` |
| Strings, beside local Arrow | `tools/rows/strings.py` |
| Batches from many servers | `tools/group_rows.py` |
| Single calls from Python | `tools/interfaces/time_interfaces.py` |
| Programs under `fairfetch run` | `tools/run_times/time_programs.py` |
| The predictors, beside Linux's readahead and Leap | `tools/measure.sh results headline` |
| Single misses, hits and writes | `data_path` |
| Writes of rows | `row_updates --seconds 0.05` |
| The row cache alone | `row_cache hits`, `row_cache misses` |
| Making, opening and deleting 128,000 files | `catalog_load 4 32000 200` |

## Simulated

    fairfetch sim scenarios/tarnwell.toml --promises

`sim` runs the production daemons' code on a simulated network, and takes the scenarios and most options of `bench`.
`--promises` adds open-loop probes, runs again with prefetching off, and exits 1 if a promise broke. `--crowd` multiplies the jobs, and `--size` the cluster too.
This scenario has a jittery wire, a flooder, shared writes, a server's death and an incast of 300 jobs. Append `tarnwell-rack.toml` to the file to lose a rack of 20 servers. With a quarter more jobs it takes 18 GiB or more, and 13 minutes of 32 cores.

Daemons' threads are charged for each message, block and row, unless you give `--free-work`. A step that grows with a cache or a store costs nothing, and no thread loses its core.
So the simulator is optimistic: its job times have been up to a third too short, and its p99 under half the real one.
It has the daemons' kinds of thread, as many as a server has for 25 Gb/s, and four couriers on each node. None of them sleeps.

Beside each p99 ratio are the counts of *slow reads*, which took over 1.5 times the p99 without prefetching. A second table says where those waited: at which thread, queue or link.

| options | blocks used, millions a second | readers whose p99 breaks | worst and median p99 ratio | the worst reader's slow reads, off and on | worst share |
|---|---|---|---|---|---|
| `--crowd 1.25` | 48.8 | **10 of 465** | **1.61**, 1.24 | 210, 129 | 0.35% |
| A rack's loss, `--length 0.25` | 37.4 | **1 of 245** | **1.61**, 0.99 | 207, 2,539 | 0.59% |
| `--size 0.25 --length 0.2 --crowd 1.25 --seed 1` | 12.2 | 0 of 78 | 1.41, 1.14 | 13, 68 | 0.13% |

The first is of commit 12863cf5. The second is of 258c2a11, before this release's changes to placement, prefetching and writes. Each is one seed. No read was wrong or refused, and no write was lost.
At full length, four of the broken readers are scans, which have fewer slow reads with prefetching. Six are searches, which have about 177 in place of 107. The slow reads wait in a server's queue for demand: [the journal](tarnwell-at-full-size.md) has the trace.

## On real processes

`fairfetch bench scenarios/slice.toml --promises --stop-after 3 --repeats 10` runs a sixtieth of Tarnwell at full rate, on 32 cores. Append `slice-trouble.toml` to the file for flooders, an incast and a death.
`tarnwell-scaled.toml` runs all 520 daemons, 200 times slower.

`fairfetch bench scenarios/one-server.toml --stop-after 3`, with server 0 confined to 8 cores and all else to 12, fetched 369,000 to 397,000 blocks a second in three runs. In the first, 83,000 a second were demand reads, beside 1,400 writes.
The server used under 4 cores, so the nodes were probably the limit. Prefetches alone, through a token bucket of 25 Gb/s between namespaces, took 680,000 blocks a second from a server of 8 cores.

## The control plane

A controller sends each map as its changes, and bounds what it has under way. Each figure below is of one run, with the default timeouts.

| real processes on one machine | command | result |
|---|---|---|
| Tarnwell's 520 daemons, on 20 cores of their own | `control_load 120 400 900 3 1` | 900 jobs attach and create a region in 1.2 s, and no server is suspected. A map reaches every agent in 59 ms. An idle controller takes 15% of a core. |
| The same, on 32 cores with a load of 30 or more from other programs | | 2.2 s, and one server is suspected. |
| A million files, at a load of 60 to 130 | `catalog_load 4 250000 900` | 1,200 are made a second, and 7,800 deleted. 900 jobs open 900,000 in 123 s. A controller takes 1.2 GiB, and 24 s to start again. etcd took 1.6 GiB, with `snapshot-count` at 10,000. |

## On separate machines

These are virtual machines whose speeds differ, on a tunnelled network with round trips of 2 to 4 ms at the least. They can't judge p99 at 25 Gb/s.

| run | result |
|---|---|
| The main job on 255 machines: 120 servers, 104 tenants and 30 flooders, at 1.5 Gb/s | Every tenant finishes with right answers. The median times over the alternatives' are **2.49** for training, 1.15 for serving, 0.69 for the graph and 0.89 for columnar. The controller uses 3% of its link, and suspects a live server 25 times in five minutes, mostly for being slow. [Details](where-the-time-goes.md#255-separate-virtual-machines-in-070). |
| 2.5 times Tarnwell's daemons on 208 machines: 300 servers, 1,004 agents and three controllers | **Of 2,250 `put`s by one tenant at the same moment, 343 fail.** The last ends after 21 s. |
| The promise check there, on 34 of the agents, with a kill, a pause and two partitions | In 9 million reads and writes no answer is wrong, no write is lost, and the cluster recovers. **0.1% of the recorded calls fail,** some with one server's fault or with none, so `failover`, `reattachment` and `paging` do not hold. [Details](map-traffic.md#1304-daemons-on-208-machines). |

## The drills

No run had a wrong read or a lost write. Shares are the worst tenant's in its worst second.
The targets are a p99 ratio of 1.2 and shares within 3%. **Bold** breaks a promise, or leaves the link too idle.

The latest are single runs of commit b87e8f67, with `--length 0.5`, on 32 idle cores of an AMD EPYC VM. Each control is in brackets.

| drill and case | Gb/s | p99 ratio | share error | link, % |
|---|---|---|---|---|
| `flood plain` | 25 | 1.17 (1.04) | | 91 |
| `flood demand` | 12.5 | 1.32 (0.99) | | **88** |
| `share 30` | 25 | | 2.0% | 93 |
| `shrink throttle` | 25 | 1.20 (1.12) | 0.01% | 91 |
| `shrink kill` | 12.5 | **2.62** (2.33), undecided | 0.07% | 95 |
| `path slow` | 25 | 1.32 (0.98) | 0.9% | 96 |
| `incast one-server` | 12.5 | 1.08 (0.94) | | 82 |

The host withheld 5 to 8 core-seconds during each of those at 12.5 Gb/s, and none during the others.

The next are earlier short runs (`--length` 0.4 to 0.6) on an AMD EPYC VM, with each control in brackets. Those on 32 idle cores are of commit daecba0d. Those on 20 cores are of 86b490a6, while the other 12 were busy.

| drill and case | cores | Gb/s | p99 ratio | share error | link, % |
|---|---|---|---|---|---|
| `flood plain` | 32 | 25 | 1.15 (1.13) | | 91 |
| | 20 | 25 | 1.01 (0.95) | | 97 |
| `flood eight` | 32 | 8.3 | **1.66** (1.01) | | 97 |
| | 20 | 12.5 | 1.48 (1.06) | | **83** |
| `shrink kill` | 32 | 12.5 | 1.20 (0.77) | 0.1% | 94 |
| `incast one-node` | 32 | 6.3 | **3.96** (1.51) | | 85 |
| | 20 | 6.3 | 1.15 (0.99), **1.92** (1.08), 0.92 (0.67), **1.54** (1.60), 1.44 (1.01) | | 81 to 93 |

The host withheld 0.8 of a core during `kill`, which decides nothing, and a whole core during the incast's 1.92.

The last full set is older: five runs of `tools/repeat_drills.py` with release 0.4.0, on an idle AMD EPYC VM of 32 cores, at the rates that the drills chose. Shares held in all, and p99 in 53 of 55.
The times are the longest of any run, for the reader with the worst ratio. `eight` was run once.

| drill and case | Gb/s | p99 ratio | share error | link, % | p99.9, longest read, ms |
|---|---|---|---|---|---|
| `flood plain` | 12.5 or 25 | 1.13, 1.13, 1.13, 1.11, 1.07 | | 91 to 98 | 0.21, 0.39 |
| `flood split` | 12.5 or 25 | 1.11, 1.06, 1.09, 1.11, 1.15 | | **89** to 97 | 0.25, 0.50 |
| `flood reconnect` | 12.5 or 25 | 1.23, 1.23, 1.15, 1.24, **2.1** | | **87** to 94 | 7.7, 9.0 |
| `flood demand` | 8.3 or 12.5 | 1.30, 1.22, 1.25, 1.33, 1.29 | | **81** to 95 | 0.29, 0.70 |
| `flood eight` | 8.3 | 1.40 | | 98 | 0.31, 0.79 |
| `share 2`, `30` | 25 | | 0.6, 1.6% | 91 to 96 | |
| `share 900` | 12.5 | | 9.1% | 96 to 97 | |
| `shrink throttle` | 25 | 1.26, 1.19, 1.29, 1.20, 1.16 | 0% | **89.8** to 92 | 0.26, 0.38 |
| `shrink kill` | 12.5 | 1.03, 1.18, 1.11, **1.55**, 1.05 | 0.2% | **77 to 87** | 1.5, 3.5 |
| `path healthy` | 25 | 1.19, 1.14, 1.23, 1.08, 1.16 | 1.2% | **89.6** to 94 | 2.4, 4.6 |
| `path slow` | 25 | 1.21, 1.17, 1.29, 1.11, 1.24 | 4.9% | 93 to 98 | 4.1, 5.7 |
| `path drops` | 25 | 1.25, 1.11, 1.26, 1.20, 1.23 | 1.3% | 92 to 96 | 3.0, 5.6 |
| `incast one-server` | 8.3 | 0.22, 0.26, 0.34, 0.36, 0.35 | | 95 to 96 | 4.8, 6.0 |
| `incast one-node` | 6.3 or 8.3 | 1.08, 1.02, 1.08, 0.98, 1.06 | | 84 to 87 | 1.9, 4.1 |

The first, third and fourth runs of `kill` had controls of 1.3 to 1.6, and so decide nothing. The host withheld 0.1 of a core at most. [On a busier host](drills-after-the-link-fixes.md), `kill` has given 4.6 and `split` 2.9.
That page also has the last runs on separate machines, in which an earlier release broke both promises.

## How long a fault takes

This is the longest request of any job until the copies were restored, in ms, from one run of `fairfetch drill faults --length 0.48` on an idle AMD EPYC VM of 32 cores.
Its 2.5 million reads and 348,000 writes had no wrong read and no lost write.

| fault | shared region (target 500) | sealed region (target 20) |
|---|---|---|
| A server is killed | 48 | 21: **missed** |
| The same, with a controller and an etcd member | 100 | 22: **missed** |
| It returns with an old disk | 73 | 19 |
| It is paused | 345 | 49: **missed** |
| It is cut off | 286 | 18 |
| It is deaf | 397 | 34: **missed** |
| It is mute | 328 | 99: **missed** |
| It is cut from a node | 465 | 34: **missed** |
| It is cut off, and so is a node | 1,221 | 1,211 |
| An agent is killed, and its programs wait for the next | 721 | 717 |

A killed process is noticed at once, because its connections close, and a silent one after `suspect_ms`, or up to four times that while most servers have lately been late. An election in etcd adds its own time.
These times need idle cores, and a sealed read also queues behind its tenant's others on these slow links.

## What a fault costs

These are the protocol's own delays in the simulator, with the default lease of 500 ms and failure detection of 300 ms: `sim_tests --gtest_filter='Delays.*:Moves.*'`.
Real processes take longer.

| fault | who waits | for |
|---|---|---|
| A server is killed, and its connections close. | Readers and writers of its writable shards. | 12 ms |
| A server is paused or loses power. | The same. | 287 ms |
| The same. | Readers of sealed regions. | 10 ms |
| A primary is killed, or paused, while its shard is being moved. | Users of that shard's writable blocks. | 42 or 324 ms, and the time to copy the shard |
| An agent is paused or cut off. | The first writer of each block that it caches, and that block's readers behind it. | One lease at most |
| An agent is paused while its overwrite of a block that another process has just changed is being checked. | Overwrites of that block. | About a lease |
| A server reaches the controllers, but not one of its peers, or any. | Writers of the shards that they share. | 437 ms |
| A server reaches the controllers, but not an agent, or any. | That agent's users of its writable shards. | 487 ms |

A server that falls silent is awaited for 3 s before its shards are rebuilt, and one that stops cleanly for as long as its restart may take. New writes are on two running servers meanwhile, and its shards count as degraded.
If another server is lost then, the shards that the two had in common are out of use until the first is back. One that is seen to crash is not awaited.

A shard that loses its primary during a move has two partial copies, which must be merged. Its sealed blocks stay readable meanwhile, unless they were sealed after the move began.

A server that others can't reach is kept out of the map until they can. That is done for one server at a time, the one
with the most broken paths, and only while two others are up. An agent that misses half of the servers, or more than three, has none
replaced. For a minute after two false alarms, a few complaints count only once they have stood for three leases: one for each eight servers, and three at most. Outside those limits a cut lasts as long as its cause, with calls timing out:

- An agent that can't reach one of a shard's two servers can't use that shard's writable blocks.
- While a shard's two servers can't reach each other, or it has no backup, nobody can write to it, or read a block
  whose write was under way.

## Keyed tables

`tools/rows/keyed.py` times a keyed table beside a dense one with the same rows, on ids that follow Zipf's law. These are the keyed table's times over the dense one's, with four servers on loopback and six cores in all. Each is of the medians of one run.

| rows, and columns | 20,000 of 16 | 1,000,000 of 32 | 300,000 of 128 | 1,000,000 of 16, uniform ids |
|---|---|---|---|---|
| `table[ids]`, warm, for 1 to 65,536 ids | 1.01 to 1.29 | 1.15 to 1.31 | 1.06 to 1.31 | 1.28 to 1.35 |
| The same, pinned, for 4,096 ids | 1.39 | 1.37 | 1.21 | 1.48 |
| `Embedding` and `EmbeddingBag`, warm | 1.09 and 1.12 | 1.14 and 1.14 | 1.10 and 1.10 | 1.17 and 1.21 |
| A step of `RowWiseAdagrad`, on 512 bags of 20 | 0.97 | 1.02 | 1.01 | 1.05 |
| Those bags' lookup, if 1% of the ids have no row | 1.74 | 1.51 | 1.44 | 1.48 |
| That step, if 1% of the ids are new | 1.70 | 1.54 | 1.46 | 1.53 |
| `table[ids]`, cold, for 256 ids | 2.1 | 3.1 | 2.4 | 3.8 |
| The table's size, over its rows' bytes | 1.39 | 1.30 | 1.17 | 1.37 |
| New ids a second, from one process | 39,000 | 204,000 | 127,000 | 201,000 |

- The index takes about 21 bytes an id, and a table grows ahead of need. So rows of 16 columns or more take at most 1.5 times their bytes, plus about 64 KiB a table.
- Each opening remembers the places of the ids that it has met, in 21 to 43 bytes each. That is beyond `local_bytes`, and at most half as much again, or 4 MiB. An id that it doesn't remember, or that has no row, costs two more round trips unless its part of the index is cached. `hint` and `take_async` wait for those.

## Snapshots and restores

On four servers that share 12 cores and one disk, with inline states, `tools/time_restores.py` gives:

| tables | snapshot | restore after no change, a row in 1% of the blocks, and in all | `fairfetch checkpoint` |
|---|---|---|---|
| 1 MiB | 38 ms | 20, 20 and 21 ms | 0.13 s |
| 3.4 GB | 0.41 s | 0.10, 0.14 and 0.41 s | 10 to 21 s, nearly all for the disk |
