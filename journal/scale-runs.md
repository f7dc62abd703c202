# The scale runs of the first release

These were the manual's figures at bdab308. The link's controller, the agent and the write path have been rebuilt since, so they are history, and
[performance.md](../docs/reference/performance.md) keeps only what broke. The commands still work.

Tarnwell Compute has 400 nodes, 120 servers and 900 jobs, which fetch 40 million blocks a second. Figures are from AMD EPYC
virtual machines. Every read of every run was checked: none was wrong, and no acknowledged write was lost.

| size | how | throughput | p99 within 1.5× | shares within 10% |
|---|---|---|---|---|
| [Tarnwell](#tarnwell-simulated) | simulated | 44 million blocks/s | held | held |
| Twice its jobs | simulated | 76 million | held | held |
| 2.4 times its jobs | simulated | 78 million | held | **broken**: 11.4% |
| Three times its jobs, short | simulated | 89 million at the peak, which fills every link | **broken** | held |
| Three times its size, with short jobs | simulated | 206 million at the peak | held | held |
| [A sixtieth](#a-slice-at-full-rate) | measured, full rate | 956,000 to 995,000, for 667,000 | in 9 runs of 10, and **1.55** once | held |
| [520 daemons](#the-full-count-scaled) | measured, scaled | 102 to 122% of the load | in 4 runs of 5, and **1.60** once | in all 5, but **broken** in 3 of 8 earlier ones |
| [13, 52 and 520 machines](#separate-machines) | measured, scaled | under scans, a server at 52 sends 91% of one at 13, and one at 520 sent **81%** | for probes of one-core servers at 13 and 52; **broken** for many scans' own misses, with two-core servers, at 520, and on some slow paths | held, but for one second on a slow path |

## Tarnwell, simulated

    fairfetch sim scenarios/tarnwell.toml --promises

`sim` runs the production servers, agents, controller, predictors and scheduler on a simulated network. It takes the
[scenarios and most options of `bench`](../scenarios/README.md), with up to 2^28 blocks of regions and caches. `--promises` adds
open-loop probes, runs again with prefetching off, and exits 1 if a promise broke. `--unprotected` turns the scheduler and
admission off. `--threads` changes its speed, never its results. This run takes 6 GiB and 70 processor-minutes, or 170 s on 32 cores.

Forty jobs write to one table that they all cache. A 15%-accurate flooder takes ten times a job's mean, and six more tenants
keep one link full. A server is killed after a second, and a third of the jobs then cross a barrier and scan one server's region.

| simulated, seed 0 | Tarnwell | `--crowd 2` | `--crowd 2.4` | `--crowd 3 --length 0.25` | `--size 3 --length 0.15` |
|---|---|---|---|---|---|
| Commit | 6622968 | 6622968 | 6622968 | f6da0a7 | 48c2818 |
| Blocks/s: mean, best 100 ms | 44, 58 million | 76, 87 million | 78, 88 million | 48, 89 million | 45, 206 million |
| Simulated time; links' mean use | 3.4 s; 50% | 4.0 s; 85% | 4.7 s; 87% | 2.7 s; 54% | 1.9 s; 17% |
| Reads checked | 235 million | 470 million | 564 million | 177 million | 106 million |
| Worst p99 ratio | 1.11 | 1.07 | 1.05 | **5.99** | 1.19 |
| Worst share error | 0.3% | 5.1% | **11.4%** | 0.9% | 0.1% |
| Lease and heartbeat messages a second from the busiest daemon; of its link | 991; 0.001% | 1,272; 0.002% | 1,411; 0.002% | 1,745; 0.002% | 2,932; 0.003% |
| Links of the busiest daemon | 592 | 589 | 598 | 590 | 1,311 |
| The map; time to reach everyone, given 1 ms for the store | 49 KB; 1.4 ms | the same | the same | 46 KB; 1.7 ms | 159 KB; 1.7 ms |

The last two runs spend most of their time on a few writers, so their means are low. The links can carry 91 million blocks/s.
**A promise first fails between 76 and 78 million**, short of the aim of 80. It is the one on shares, and the cause was not traced. With three times the jobs,
late prefetches fill some links as demand, and over half the tenants' p99 is past 1.5.

In an incast on a sealed region, 900 jobs scan 512 blocks in 3.6 ms, where two links would need 300. Each job has one or two reads
over 70 µs, the first read among them. **A job that misses fewer than about 100 times in all has that read in its p99.**

A writable region has no relays, nor has a cluster of two servers. There, an incast's jobs keep their p99 by waiting seldom but
long, up to 10 ms, for a whole run of blocks. A job that has fetched under 50,000 blocks waits for each block instead, and may
break the promise.

A write to a block that 400 nodes cache takes 60 µs, as it does when none do (`sim_tests --gtest_filter='Delays.*400*'`).
Its primary also pays for 400 sends, which the simulator does not count.

**The simulator has no processors.** A hop, a hit and a miss cost fixed delays, so it shows what the links and the protocol
allow. Against medians of three real runs of `scenarios/tuning.toml --only bfs,pagerank,scan,train`, it fetches within 1% of
the blocks with prefetching off and 8% with it on. Its job times are 13 to 22% short, and its p99 is 47 µs against 72 to 111.

## A slice at full rate

    fairfetch bench scenarios/slice.toml --stop-after 3 --promises --repeats 5

Measured on 32 cores at 6622968: 2 servers, 7 nodes and 15 jobs, one a flooder. The second row has `scenarios/slice-trouble.toml`
appended to the file. Its blocks are the jobs' alone, beside two more flooders that fill one link.

| five runs | thousand blocks/s | worst p99 ratio | median p99 ratio | share error |
|---|---|---|---|---|
| As it is | 956 to 995 | 1.16 to 1.27 | 0.99 to 1.10 | |
| With two more flooders, an incast and a death | 726 to 778 | 1.28, 1.40, 1.47, 1.48, **1.55** | 1.01 to 1.22 | 0.8 to 1.8% |

The 1.55 is a probe of server 0, and was not traced. Shares are judged through the death and
the rebuild, until a shard leaves the flooders' server. The jobs' threads have cores of their own, as on separate hosts. Without that, one run
of five on 24 cores gave **3.18**.

## The full count, scaled

    fairfetch bench scenarios/tarnwell-scaled.toml --stop-after 30 --promises

120 servers, 400 nodes and 900 jobs, with flooders, a 300-job incast and a server's death, all 200 times slower, so that 200,000
blocks/s stand for 40 million. It starts and loads in 7 to 8 s. **All five promises held in four runs of five**, and p99 broke in the one
that was shortest of processor time. Measured on 32 cores at 6622968:

| thousand blocks/s | p99 ratio: the incast's jobs | the worst other class or probe | share error |
|---|---|---|---|
| 243 | 1.12 | 1.34 | 5.3% |
| 232 | 1.09 | 1.16 | 4.7% |
| 229 | 1.17 | 1.18 | 4.9% |
| 219 | 1.33 | 1.22 | 5.6% |
| 204 | 1.42 | **1.60** | 4.6% |

At b11123e, six of whose eight runs were on a slower machine, p99 broke in three (up to **2.3**) and shares in three (up to **30%**).

A block costs about 80 µs of processor time here, since each wake-up is another process with cold caches. That leaves the machine
a sixth of its time at best. The threads that run the jobs yield to the daemons, with prefetching or without. The incast's jobs miss about 30 times each, so their
p99 is a first read, made while all 900 jobs start. The smallest shares that are judged are 20 blocks a second, where three blocks are 15%.

Rates, delays, think times and timeouts are scaled. The window for shares is still one second, so the link's own times
are not: a prefetch's 200 ms to be used, accuracy's memory, and the length of a turn.

## Separate machines

Measured with [the phases of the promise check](../tools/promise_check/README.md#load-in-phases), on virtual machines of one core
each, and one more for the controller. Links were set to 160 Mb/s, or 4,760 blocks/s, and timeouts were 20 times longer. Tunnels join
the machines, with a round trip of 1 to 2 ms, and processors differ by up to a factor of 2. Ranges cover three runs, or two for the kill
at 52, and other figures are single runs.

Each p99 ratio is against the same phase without prefetching. It is given for probes of all servers (4,000 reads or more), probes of server 0
alone (2,000), and the scans' own misses (4,000). The code is a835481 with the change in e53712a. At 13 machines, the flooders, the control
and the kill ran without that change.

| | 13 machines | 13, with two cores for each server | 52 |
|---|---|---|---|
| Servers, nodes | 3, 10 | 3, 10 | 12, 40 |
| Reads checked, none wrong or failed | 7.5 million | 7.9 million | 15.7 million |
| **Six flooders on server 0**: its blocks/s | 4,720 to 4,750 | 4,750 | 4,720 to 4,740 |
| p99 ratio | 0.77 to 1.16; 0.77 to 1.23 | 0.85 to 1.05; 0.95 to 1.03 | 0.82 to 1.05; 0.92 to 1.03 |
| Share error in the worst second | 6.2% | 7.2% | 6.1% |
| **Three scans on each node**, no prefetching: blocks/s from a server | 3,500 to 3,660 | 4,240 to 4,340 | 3,300 to 3,500 |
| p99 of the probes of all servers, ms | 27 to 31 | 4.6 to 8.0 | 30 to 32 |
| Control: the same again | 0.96 to 1.03; 0.81 to 1.03; 0.99 to 1.08 | 0.95 to 1.23; 0.99 to 1.26; 0.94 to 1.19 | 0.98; 0.77; 1.03 |
| **With prefetching**: blocks/s | 4,150 to 4,260 | 4,220 to 4,420 | 3,820 to 3,880 |
| p99 ratio | 0.63 to 0.98; 0.48 to 0.83; 1.02 to 1.06 | 1.44 to **2.7**; 1.47 to **3.6**; 1.18 to 1.32 | 1.10 to 1.22; 0.71 to 1.16; **1.56 to 1.67** |
| **With a flooder too**: p99 ratio | 0.78 to 0.82; 0.32 to 0.93; 1.05 to 1.35 | 1.35 to **2.4**; **1.93 to 2.5**; 1.18 to 1.44 | 1.05 to 1.24; 0.76 to 1.20; **1.65** |
| **Three nodes in four scan server 0**: p99 ratio | 0.21 to 0.43; 0.90 to 0.97; 1.28 to **3.5** | 1.26 to **1.80**; **1.85 to 2.5**; **1.57 to 1.92** | 1.08 to 1.23; 0.75 to 1.00; **2.3 to 3.4** |
| **With the flooder, and a server killed**: blocks/s | 3,130 to 3,260 | 4,140 | 3,330 to 3,500 |
| p99 ratio | 0.77 to 1.05; 0.51 to 0.91; 1.02 to 1.22 | 0.78; 0.80; **1.57** | 1.06 to 1.17; 0.96 to 1.42; 1.45 to **1.79** |
| Server 0's probes, against a phase with no kill | 1.10 to 1.93 | 2.1 | 0.92 to 2.9 |

**The machines' stalls set these tails.** A one-core machine that handles over about 7,000 packets a second is stopped by its host for part of every
100 ms: 12 to 18% of the time under scans without prefetching, at 2.1 packets a block. A node that sees such stalls
[waits for a prefetch's turn](../docs/design/protocol.md) before it promotes it. A block then takes 1.3 to 1.6 packets, and stalls take 5% of the time at 13 and 10% at 52.
A scan that waits and then meets a stall pays for both.

Servers with two cores are held up 1 to 2% of the time without prefetching and 3 to 5% with it, which is too little for nodes to wait. Most of their blocks are
promoted singly, at 2.4 packets each, and the promise breaks. The slowest call, during a kill, took 1.3 s. One two-core run has no final audit of its writes.

**520 machines** (120 servers, 400 nodes) ran once, at 3f778bb, before nodes waited and before relays were changed for the incast. 39 million reads were right.

| 520 machines | blocks/s from a server | p99 ratio: probes of all; of server 0 |
|---|---|---|
| Six flooders, with shares within 5.5% | 4,650 | 1.08; **2.8** |
| Scans, with a flooder or without | 2,720 to 2,800: **81%** of 13 machines then, where the aim is 90% | 1.29 to 1.30; 1.05 to 1.31 |
| Incast | | **1.77; 26** |
| A server killed, against a phase with no kill | 2,580 | 1.38; 1.48 |

The killed server was the only one suspected, the slowest call took 5.9 s, and copies were restored in 8 s. A server had 940 open files and an
agent 270. Under the light load alone they took 1.6% and 1.0% of a core, and the controller 0.9%. On 130 machines at 1b8048f, the incast's ratios
were 1.22 to 1.36 and 0.32 to 0.47. [README.md](../tools/promise_check/README.md) has faults on separate machines.

## Slow paths

A server finds a queue beyond its host by itself. While it sends bulk traffic, it times an echo every 3 ms to four peers in turn, on the
demand lane. If all four are late on the way out, prefetches and rebuild pause until the queue has drained, and then keep just under the rate
at which it was served. One prompt answer clears the path, so a slow or dead peer slows nobody else. A node does the same for
what it receives. Demand reads, single or batched, are never held back, and neither is a rebuild's guaranteed part.
Prefetches keep an eighth of the limit whatever those take.

The limit is the metric `path_limit_bytes_per_second`, of servers and agents, and 0 if there is none. It is tried every 1.5 s, and
a path that recovers is full again in about 3 s. On a *narrow* path, where one block takes longer than a round trip, bulk traffic goes block by block and the limit is
tried every 8 s. Emulated links and peers on the same host are not watched.

Six flooders, on a path cut from 250 to 80 Mb/s or, at 52 machines, from 160. Each run lasts 10 s, and is judged from its first moment, at a835481:

| where | of the path | p99 ratio, if the run must find the rate | once it is known | share error in the worst second |
|---|---|---|---|---|
| 13 machines | 90 to 92% | **9.5**: 39 ms | 1.06, 1.12 | 4.0 to 6.7% |
| 52 machines | 95% | 1.28 | | **15%** |
| Network namespaces, cut at a router | 90 to 94% | 0.66, **10, 13**: 6 ms | 0.49, 0.49, 1.19, 1.45, **2.9** | 2.6 to 5.6% |
| The same, cut at the server's own device | 88 to 94% | 1.06, 1.13, 1.31, **5.3, 5.7, 5.9**: 4 ms | | 2.6 to 5.3% |
| Simulated, 25 cut to 8 Gb/s: `link_study paths` at 63403b3 | 97% | | 1.00 to 1.24 | under 0.1% |

With no watch the ratio is about 115, and weights are ignored. The worst share is that of a tenant with 26 blocks a second. The others' were within 3%.
The namespaces shared their machine with other work, and their baseline was 0.4 to 0.7 ms in all runs but one.

A healthy path shows no cost above the noise. Between namespaces at full speed, with two servers and six scans, seven alternate
runs gave 326,000 to 632,000 blocks/s with the watch (median 536,000) and 426,000 to 823,000 without (567,000). A probe's p99 was
47 to 78 µs, against 48 to 82.

- Finding a rate takes a queue, for 40 to 300 ms on a narrow path and once for 3 s on separate machines. That can break the p99 promise over 10 s.
- A narrow path that absorbs no burst adds up to one block's time to a read.
- A host whose processors are overloaded can look like a slow path, and then prefetches less.
- If demand alone fills a slow path, its tenants share it first come, first served.
- A hop that only some peers cross may be missed. So is one that queues each flow apart: demand is then fast, but weights are ignored.

## A full server

Measured on the real block store, with 16-byte blocks: `build/release/bin/store_scale BLOCKS`.

| | 13.4 million blocks | 134 million (512 GiB) |
|---|---|---|
| Bookkeeping a block | 33.6 bytes, 0.82% | 34.0 bytes, 0.83% |
| Longest pause while it fills, drops a shard or deletes a region | 5.6 ms | 3.5 ms |

A dead server's 64 shards are restored at once, each from its other copy. Simulated with `fairfetch sim scenarios/restore.toml`,
shards of 524,000 blocks take 1.05 s on idle links. Worked out for a full server's shards of 2.1 million blocks, if no
survivor sends two of them: **4 s** on idle links, 9 s on links full of prefetches (rebuild gets 30%), and 23 s on links
full of demand (12%).

## The control plane at full size

Real processes at full rate: 120 servers, 400 agents, 3 controllers and 3 etcd members, on 20 cores of an AMD EPYC
virtual machine. Ranges cover three runs of `build/release/bin/control_load 120 400 900 3 1`.

| what | measured |
|---|---|
| Starting the cluster | 1.9 to 3.8 s |
| A new map reaches every agent, from when etcd has it | 43 to 92 ms, median 62, over 21 maps |
| 900 jobs attach and create a region at the same moment | 3.6 to 4.1 s, and none fails |
| A controller, with 2,400 heartbeats a second | 8.5 to 9.2% of a core |
| Healthy servers suspected | 0 |

The same cluster is too much for 2 cores: it starts in 10 s, but most of those 900 jobs then miss their deadline.

## A node whose cores are all busy

Mean time of a read in µs, on a node of 4 cores over loopback: `build/release/bin/data_path busy --seconds 0.5`. Real processes in one
control group at commit `3840a3a`, on an AMD EPYC VM. Each figure is the median of three runs, with the range.

| the node runs | misses | a miss every 200 µs | a scan | p99 of misses |
|---|---|---|---|---|
| one reader | 22 (19-22) | 24 (22-25) | 1.6 (1.6-1.7) | 39 (38-42) |
| and 3 busy programs | 40 (23-44) | 43 (37-43) | 7.1 (4.2-12.4) | 96 (40-99) |
| and 4 busy programs | 49 (47-88) | 78 (72-102) | 3.4 (3.3-3.6) | 107 (98-205) |
| the same, without the priority | 46 (39-96) | 218 (139-223) | 15 (15-18) | 78 (68-3,225) |
| four readers | 27 (24-33) | 53 (53-55) | 12 (6-12) | 48 (44-50) |

## The fault drill

The default drill at commit d2a8ea3, once, on 12 cores of an AMD EPYC VM: 25 faults, 7.2 million reads and 1.1 million writes,
with no wrong read and no lost write. The links were 90% full. The last run of 210 faults, also with none, was at 94d6ab4.

The longest request that any timed job made until the copies were restored, in the first 12 faults (`--length 0.48`) at commit fdc95f0, once,
on 16 cores of a machine whose others were busy:

| a server is | shared region (target 500 ms) | sealed (target 20 ms) |
|---|---|---|
| killed | 72 ms | 18 ms |
| killed with a controller and an etcd member | 46 ms | 24 ms: **missed** |
| restarted, and then killed and started on an old disk | 102 ms | 31 ms: **missed** |
| paused, cut off or mute | 304 to 322 ms | 15 to 21 ms: **missed** once |
| deaf, or cut from another server | 408 to 412 ms | 21 to 33 ms: **missed** |
| cut from a node | 483 ms | 18 ms |
| cut from the controllers | 34 ms | 17 ms |

The slowest sealed reads mostly come seconds after the fault. They are queued behind up to 200 others of the same tenant, on a
0.5 Gb/s link that demand has filled. In two earlier runs, the shared region waited 585 and 598 ms after the kill with an etcd member: **missed**.
That fits an election in etcd, during which the map can't change.

A killed process is noticed at once, because its connections close. One that is paused or cut off is noticed after 300 ms of
silence, and its shards wait that long. One that the controllers hear, but that a peer or an agent can't reach, is replaced after
350 to 480 ms. These times need idle cores: with several threads waiting for each, a kill has taken over 3 s.

Most of the drill's time goes on restoring and rebalancing copies, 3 to 4 s a fault, since a link that is full of demand gives that only 12%.

## Unmodified programs

With the rebuilt pager, and before the link's controller was replaced. Seconds with a quarter of the plain run's peak local, as the median of three runs on 16 cores of an AMD EPYC VM. `readahead` and `leap` are those
policies inside the same pager.

| program | plain | `readahead` | `leap` | `auto` |
|---|---|---|---|---|
| GNU sort, 20 logs that are each in order, 62 MiB | 0.15 | 1.16 | 1.41 | 0.38 |
| GNU sort, 1 KB records with random keys, 14 MiB | 0.03 | 0.75 | 0.80 | 0.34 |
| SQLite in memory: load, index, scan, update, 46 MiB | 0.33 | 1.41 | 2.46 | 0.80 |
| SciPy: products, BFS, Dijkstra, components, 117 MiB | 0.41 | 1.29 | 1.92 | 0.88 |
| NumPy, batches of random rows, 112 MiB | 0.37 | 2.79 | 3.38 | 1.10 |
| SciPy, a 3-D blur, 83 MiB | 0.39 | 1.44 | 1.56 | 1.40 |
