# Where the time goes

Repeat this before choosing what to speed up, and after each big change. [The programs' README](../tools/whole_programs/README.md#where-the-time-goes) has the commands, and says how each figure is counted.

## One machine

858ac0f8, real processes, 32 idle cores of an AMD EPYC, four servers, links of 4 Gb/s, the flooder, seed 2027. The runs alternated with 0.7.0's, and [all their figures](figures-of-0.8.0.md#the-main-job) are kept.
The first table has all three. The others are of the second, in which the host withheld 4 core-seconds.

| seconds | fairfetch | alternative | all data local, once | the link's limit | the cores' limit | median over the limit | 0.7.0, in turn |
|---|---|---|---|---|---|---|---|
| training | 11.7, 11.9, 11.6 | 10.4, 9.4, 9.5 | 2.3 | **2.5** | 2.1 | 4.7 | 5.2 |
| serving | 8.9, 8.5, 8.2 | 11.4, 11.5, 11.4 | 2.2 | **2.9** | 1.9 | 2.9 | 3.0 |
| graph | 6.4, 5.0, 5.1 | 10.6, 10.5, 10.2 | 2.9 | **1.9** | **1.9** | 2.7 | 2.6 |
| columnar | 9.2, 8.5, 8.2 | 11.3, 11.2, 11.4 | 3.9 | 1.3 | **2.9** | 2.9 | 2.9 |

The limits are those of [0.7.0](#one-machine-in-070), since the programs are the same. **No program is within twice its limit.**

| phase | seconds inside | with no flood | on the alternative | one call, p50 and p99, ms | on the alternative |
|---|---|---|---|---|---|
| **training** | 11.6 | 9.1 | 9.3 | | |
| forward | 0.5 | 0.5 | 2.5 | 6, 77 | 36, 171 |
| backward | 0.9 | 0.9 | 6.6, with its step | 15, 28 | 113, 155 |
| step | **10.0** | 7.6 | | 158, 261 | |
| **serving** | 8.3 | 7.8 | 11.2 | 3.2, 14 | 3.7, 22 |
| **graph** | 4.9 | 4.7 | 10.5 | | |
| sampling | **3.1** | 2.9 | 4.0 | | |
| walks | 0.9 | 0.9 | 5.5 | | |
| BFS and PageRank | 0.9 | 0.9 | 1.1 | | |
| **columnar** | 8.5 | 8.1 | 11.2 | | |
| scans | **4.2** | 3.8 | 6.0 | 87, 630 | 52, 1,135 |
| joins | 2.3 | 2.4 | 2.9 | 179, 337 | 171, 512 |
| point queries | 1.0 | 1.0 | 1.0 | 54, 83 | 57, 99 |
| written results | 1.0 | 1.0 | 1.3 | 171, 196 | 223, 256 |

**There is no tail.** In every run the last process ended within 5% of the median one.

| up to the 90% | cores busy | link out, in | held back by a server's cores, in runs 1, 2, 3 | by its own | cores that each thread used + waited for |
|---|---|---|---|---|---|
| servers | 87% | 70%, 19% | | 55%, 70%, 72% | `ff-write` 0.67 + 0.23, `ff-bulk` 0.45 + 0.35, `ff-batch` 0.45 + **0.49**, `ff-demand` 0.07 + 0.05 |
| training | 37% | 30%, 24% | 78%, 84%, 96% | 0% | the program 0.92 + 0.48, the agent 0.52 + 0.31 |
| serving | 68% | 2%, 37% | 79%, 81%, 100% | 0% | the program 2.28 + 0.52, the agent 0.42 + 0.18 |
| graph | 64% | 1%, 45% | 50%, 77%, 82% | 7%, 14%, 18% | the program 1.65 + 0.52, the agent 0.46 + 0.10 |
| columnar | 70% | 0%, 23% | 72%, 73%, 66% | 7%, 13%, 34% | the engines 2.00 + 2.01, the mount 0.55 + **2.86**, the agent 0.24 + 0.19 |

The alternatives were held back by full links for 81 to 100% of their time.

### What stands in the way now

1. **The servers' two cores, more than before.** They are 87% busy, against 83% in 0.7.0's second run, and take 81 CPU seconds, against the alternatives' 28.
2. **Training's gain was taken from the others.** With [more of a step under way](wider-steps.md), `ff-write` runs 0.67 of a core in place of 0.59. `ff-batch` waits 0.49 in place of 0.38, and the flooder gets 15% less. So the mean has not moved. That is read from the meters, and the changes were not timed apart here.
3. **Training's step** is 86% of its time. With no flood it takes a quarter less, and training is then level with the parameter server. Only a cheaper step gains without a loss elsewhere.
4. **Serving's own work** fell from 21 CPU seconds to 19, and its time did not, since it waits for the servers.
5. **Almost nothing is prefetched:** a tenth of the graph's bytes, and none of the others'.

## One machine, in 0.7.0

b87e8f67, real processes, 32 idle cores of an AMD EPYC, four servers, links of 4 Gb/s, the flooder, seed 2027. The runs alternated with 0.6.0's. The first table has all three.
The others are of the second, which was **the slowest**: the host withheld 27 core-seconds. Only the parts of time were kept from the other two.

| seconds | fairfetch | alternative | all data local, once | the link's limit | the cores' limit | median over the limit | in 0.6.0 |
|---|---|---|---|---|---|---|---|
| training | 12.2, 13.6, 12.2 | 9.4, 9.8, 9.7 | 2.3 | **2.5** | 2.1 | 4.9 | 6.2 |
| serving | 8.4, 10.0, 8.2 | 11.9, 12.0, 11.3 | 2.1 | **2.9** | 1.9 | 2.9 | 2.9 |
| graph | 4.7, 5.2, 4.7 | 10.9, 10.9, 9.9 | 2.6 | **1.9** | **1.9** | 2.5 | 2.2, of a limit of 2.1 |
| columnar | 8.0, 9.8, 8.1 | 11.6, 11.5, 11.0 | 3.4 | 1.3 | **2.9** | 2.8 | 4.3 |

The limits are worked out [as for 0.6.0](#one-machine-in-060). **No program is within twice its limit.**

| phase, on fairfetch | half had finished | 90%, and the last | seconds inside | on the alternative | one call, p50 and p99, ms | on the alternative |
|---|---|---|---|---|---|---|
| **training** | 13.1 | 13.5 | 13.2 | 9.7 | | |
| forward | 12.9 | 12.9 | 0.6 | 2.2 | 9, 87 | 27, 177 |
| backward | 12.9 | 12.9 | 1.2 | 7.4, with its step | 19, 50 | 121, 177 |
| step | 13.1 | 13.1 | **11.3** | | 181, 303 | |
| checkpoint | 13.1 | 13.5 | 0.1 | 0.0 | | |
| **serving** | 10.0 | 10.0 | 9.9 | 11.6 | 4.0, 17 | 3.9, 21 |
| **graph**, one process | | 5.2 | 5.2 | 10.9 | | |
| sampling | | 3.2 | **3.2** | 4.0 | | |
| walks | | 4.2 | 1.0 | 5.7 | | |
| BFS and PageRank | | 5.2 | 1.0 | 1.1 | | |
| **columnar**, one process | | 9.8 | 9.8 | 11.5 | | |
| scans | | 9.0 | **4.7** | 6.0 | 94, 616 | 56, 1,092 |
| joins | | 9.4 | 2.7 | 3.3 | 203, 369 | 199, 533 |
| point queries | | 9.6 | 1.3 | 1.0 | 68, 141 | 58, 101 |
| written results | | 9.8 | 1.1 | 1.2 | 188, 205 | 205, 254 |

**There is no tail.** The last process ended within 4% of the median one, and no host waited for a disk.

| up to the 90% | cores busy | link out, in | held back by a server's cores, in runs 1, 2, 3 | by its own | cores that each thread used + waited for |
|---|---|---|---|---|---|
| servers | 77% | 70%, 17% | | 42%, 6%, 36% | `ff-write` 0.58 + 0.19, `ff-bulk` 0.46 + 0.31, `ff-batch` 0.40 + **0.40**, `ff-demand` 0.07 + 0.07 |
| training | 32% | 26%, 20% | 64%, 20%, 60% | 0% | the program 0.88 + 0.68, the agent 0.44 + 0.27 |
| serving | 63% | 2%, 31% | 85%, 25%, 78% | 0% | the program 2.21 + 0.64, the agent 0.44 + 0.18 |
| graph | 60% | 1%, 42% | 95%, 31%, 85% | 5%, 4%, 10% | the program 1.57 + 0.52, the agent 0.50 + 0.09 |
| columnar | 64% | 0%, 20% | 66%, 21%, 59% | 20%, 9%, 28% | the engines 1.93 + 1.93, the mount 0.53 + **2.87**, the agent 0.22 + 0.20 |

Nearly all the rest was waiting for messages. The alternatives were held back by full links for 77 to 100% of their time.

**The meters mistake withheld cores for waiting.** Hence run 2's low parts. In a fourth run the host withheld 270 core-seconds, the programs took twice as long, and the meters put 94 to 100% down to messages. Read the steal time before these tables.

### What stands in the way

1. **The servers' two cores.** They take 80 CPU seconds, against the alternatives' 25 to 31. That is as much as in 0.6.0, since the flooder now gets twice the bytes. Doubling the links' rate changes training from 12.2 s to 11.9, and halving it to 13.1.
   So the links decide the alternatives' times and hardly ours, and the mean is 0.49, 0.76 and 0.95 at 2, 4 and 8 Gb/s.
2. **The flood takes cores from demand.** With prefetching off the servers take 53 CPU seconds, `ff-batch` waits 0.26 in place of 0.40, and the programs are a tenth faster. That alone would give a mean of about 0.67.
   It may also be why the probe's p99 broke, though the probe's own core is a suspect too: its threads run 0.59 and wait 0.85. Neither was traced.
3. **Training's step** is 85% of its time, and training takes 10.2 s even with no flood. Then `ff-write` runs 0.63 and hardly waits, the servers' cores are 66% busy and its link 34%, so too little may be in flight.
   A window of 3 MiB [gained a sixth](serving-and-the-nodes-side.md) for training alone, but weakened a promise. [A step's cost](prepared-writes.md#what-stands-in-the-way) has no large part left.
4. **Serving's own work** is unchanged, at 21 CPU seconds against 7.5 with local data. Four cores need 5.2 s for that, which is nearly all that a mean of 0.5 allows it.
5. **DuckDB on the mount** takes 3.6 s against 3.0 on nginx, and over loopback 3.9 against 1.7. [Each of its reads is a request](kernel-page-cache.md#what-it-costs). Polars and pyarrow now beat nginx here.
6. **Almost nothing is prefetched:** 6% of the graph's bytes, and none of the others'. The gains come from putting demand first and moving fewer bytes.

## One machine, in 0.6.0

5113ee74, real processes, 32 idle cores of an AMD EPYC, four servers, links of 4 Gb/s, the flooder, seed 2027. The first table has all three runs. The others are of the first, which was the fastest. The parts of time in the other two were within 15 points of it.

| seconds | fairfetch | alternative | all data local, once | the link's limit | the cores' limit | median over the limit | in 0.5.0 |
|---|---|---|---|---|---|---|---|
| training | 14.5, 16.5, 15.4 | 9.6, 9.5, 9.5 | 2.3 | **2.5** | 2.1 | 6.2 | 4.3, of the limit for rows |
| serving | 8.4, 8.9, 8.4 | 11.8, 12.8, 11.6 | 2.0 | **2.9** | 1.9 | 2.9 | 4.4 |
| graph | 4.6, 4.7, 4.6 | 10.8, 11.8, 10.4 | 3.0 | 1.9 | **2.1** | 2.2 | 8.4 |
| columnar | 13.4, 14.6, 13.5 | 11.1, 11.9, 11.1 | 3.6 | 1.3 | **3.1** | 4.3 | 5.4 |

The link's limit is the least bytes at 0.5 GB/s, and the cores' is the program's CPU seconds with all data local, over four cores. Training now moves bags: 240 steps of [at least 5.2 MB](bags-on-the-wire.md#how-few-bytes-there-can-be) are 1,250 MB each way.
The benchmark itself still counts rows, and prints 7.6 s. Serving's limit counts rows too, so its true one is somewhat lower. **No program is within twice its limit.**

| phase, on fairfetch | half had finished | 90%, and the last | seconds inside | on the alternative | one call, p50 and p99, ms | on the alternative |
|---|---|---|---|---|---|---|
| **training** | 14.2 | 14.5 | 14.2 | 9.5 | | |
| forward | 14.0 | 14.0 | 0.5 | 2.3 | 6, 64 | 30, 181 |
| backward | 14.0 | 14.0 | 1.1 | 7.0, with its step | 16, 36 | 118, 178 |
| step | 14.1 | 14.1 | **12.5** | | 202, 337 | |
| checkpoint | 14.2 | 14.5 | 0.1 | 0.0 | | |
| **serving** | 8.1 | 8.3 | 8.2 | 11.6 | 3.3, 14 | 3.9, 22 |
| **graph**, one process | | 4.6 | 4.6 | 10.8 | | |
| sampling | | 2.9 | **2.9** | 4.0 | | |
| walks | | 3.8 | 1.0 | 5.6 | | |
| BFS and PageRank | | 4.6 | 0.8 | 1.1 | | |
| **columnar**, one process | | 13.4 | 13.4 | 11.1 | | |
| scans | | 12.7 | **7.6** | 5.9 | 161, 1,286 | 51, 1,110 |
| joins | | 13.1 | 3.1 | 2.9 | 229, 561 | 178, 505 |
| point queries | | 13.3 | 1.2 | 1.0 | 61, 136 | 57, 104 |
| written results | | 13.4 | 1.6 | 1.2 | 227, 426 | 213, 253 |

**There is no tail.** In every run the last process ended within 3% of the median one, with at most 6% more CPU seconds. No host waited for a disk.

| up to the 90% | cores busy | link out, in | held back by | cores that each thread used + waited for |
|---|---|---|---|---|
| servers | 70% | 59%, 23% | their cores 11%, messages 89% | `ff-bulk` **0.82 + 0.16**, `ff-batch` 0.35 + **0.39**, `ff-demand` 0.15 + 0.05 |
| training | 37% | 26%, 20% | a server's cores 14%, messages 86% | the program 0.80 + 0.49, the agent 0.65 + 0.27 |
| serving | 75% | 2%, 40% | a server's cores 24%, messages 76% | the program 2.50 + 0.60, the agent 0.49 + 0.20 |
| graph | 69% | 1%, 48% | a server's cores 44%, its own 10%, messages 46% | the program 1.69 + 0.48, the agent 0.51 + 0.09 |
| columnar | 79% | 0%, 22% | its cores 42%, a server's 13%, messages 44% | the engines 1.45 + 2.23, the mount 0.90 + **8.28**, the agent 0.75 + 0.38 |

The alternatives were held back by full links for 83 to 100% of their time.

### What stood in the way

1. **At full size, [the control plane](#the-collapse),** which has since been mended.
2. **Each server's one bulk thread.** It runs or waits for a core 98% of the time, which the meters call waiting for messages. It applies training's steps and sends the flood, so it probably bounds both: links are 59% full, and training takes 13.5 s even with no flood.
3. **Columnar's own node.** The mount and the agent take more CPU than the engines, and eight of the mount's threads wait for a core on average. Polars takes 6.6 s against 4.6. Prefetching adds 400 MB and saves no time.
4. **Serving's own work,** 21 CPU seconds against 8 with local data, and the servers' `ff-batch`, which still waits for a core longer than it runs.
5. **Block jobs gained nothing** on the reporting set, though [the tuning jobs did](one-polling-rule.md). [Their threads slept](spare-cores.md).

## One machine, in 0.5.0

The product of 0.5.0 (59c6b787), real processes, 32 idle cores of an AMD EPYC, four servers, links of 4 Gb/s, the flooder, seed 2027. The tables come from separate runs, so their times differ a little.

| seconds | fairfetch | alternative | all data local | the link's limit | the cores' limit | over the limit |
|---|---|---|---|---|---|---|
| training | 32.9 | 9.5 | 2.1 | **7.6** | 2.0 | 4.3 |
| serving | 13.0 | 11.3 | 1.9 | **2.9** | 1.8 | 4.4 |
| graph | 15.6 | 10.0 | 2.6 | **1.9** | 1.8 | 8.4 |
| columnar | 14.8 | 11.0 | 3.2 | 1.3 | **2.7** | 5.4 |

The link's limit is the least bytes that must reach the node, as whole rows or chunks, at 0.5 GB/s. Pooling at the servers can go below it. The cores' limit is the program's CPU seconds with all its data local, over its four cores.
That is lower than the floor in [main-job.md](main-job.md#rooflines), which includes the alternative's client.

| phase, on fairfetch | half had finished | 90%, and the last | seconds inside | on the alternative | one call, p50 and p99, ms | on the alternative |
|---|---|---|---|---|---|---|
| **training** | 37.2 | 38.4 | 37.5 | 9.3 | | |
| forward | 36.5 | 37.0 | 0.8 | 2.6 | 8, 138 | 37, 171 |
| backward | 36.6 | 37.0 | 1.4 | 6.6, with its step | 22, 51 | 111, 145 |
| step | 37.0 | 37.2 | **34.9** | | 478, 1,009 | |
| checkpoint | 37.2 | 38.4 | 0.3 | 0.0 | | |
| **serving** | 14.6 | 15.2 | 14.7 | 11.3 | 5.7, 32 | 3.7, 21 |
| **graph**, one process | | 18.2 | 18.2 | 10.7 | | |
| sampling | | 10.5 | **10.5** | 4.1 | | |
| uniform walks | | 10.6 | 0.2 | 0.5 | | |
| weighted walks | | 14.1 | 3.4 | 2.1 | | |
| node2vec | | 17.4 | 3.3 | 2.8 | | |
| BFS and PageRank | | 18.2 | 0.8 | 1.2 | | |
| **columnar**, one process | | 17.1 | 17.1 | 11.3 | | |
| scans | | 16.2 | **9.9** | 6.0 | 209, 1,612 | 58, 1,101 |
| joins | | 16.6 | 3.7 | 3.1 | 249, 638 | 181, 509 |
| point queries | | 16.8 | 1.3 | 1.0 | 70, 103 | 57, 96 |
| written results | | 17.1 | 2.2 | 1.2 | 342, 541 | 210, 255 |

**There is no tail.** The last process ended 3 to 4% after the median one, with about the same CPU seconds.

| up to the 90% | cores busy | link out, in | held back by | on the alternatives |
|---|---|---|---|---|
| servers | 88% | 52%, 16% | their cores 70%, messages 30% | their links 98%, with cores 44% busy |
| training | 57% | 27%, 23% | a server's cores 90% | its link 82%, a server's 18% |
| serving | 67% | 2%, 32% | a server's cores 100% | a server's link 98% |
| graph | 50% | 2%, 31% | a server's cores 97% | a server's link 79%, one thread 15% |
| columnar | 77% | 0%, 19% | a server's cores 66%, its own 34% | a server's link 96% |

No host waited for a disk.

| host | cores that each thread used + waited for |
|---|---|
| a server | `ff-demand` 0.73 + 0.01, `ff-bulk` 0.65 + 0.34, `ff-batch` 0.21 + **0.44**, `ff-server` 0.14 + **0.18** |
| training | the program 0.79 + 0.42, `ff-agent` 0.80 + 0.02, `ff-bulk` 0.40 + 0.05, `ff-batch` 0.25 + 0.12 |
| serving | the program 2.19 + 0.39, `ff-batch` 0.38 + 0.25, `ff-demand` 0.11 + 0.07 |
| graph | the program 1.26 + 0.28, `ff-batch` 0.34 + 0.10, `ff-agent` 0.16 + 0.08 |
| columnar | the engines 1.25 + 1.84, the mount 0.86 + **2.71**, the agent's threads 0.95 + 0.53 |

### What it says to fix first

1. **The servers are busy, so give them less to do.** The threads that serve the programs' rows and steps wait for a core longer than they run, behind one that carries little but the probe and mostly polls.
2. **Training's step** is 93% of its time. Once it is cheap, only fewer bytes help, since the alternative is within 1.25 of the link's limit.
3. **The alternatives wait for the servers' links,** which the flooder fills. With cores to spare, putting demand first is what can win there.
4. **The nodes' own work:** serving takes 27 CPU seconds where the alternative takes 18 and local memory 7, and the mount and the agent take more than the engines.

### The meters

A first idea was to sample where each thread sleeps, but most of them sleep on a futex, which doesn't say for what. So each fifth of a second goes to whatever was full just then. That can't tell polling from work, which is why the threads are listed too.
Three metered runs took 32.9 to 38.4 s for training and 12.3 to 15.2 for serving, and one without meters 35.9 and 14.2. The alternatives took 9.3 to 9.5 and 11.3 to 11.7, and without meters 9.8 and 11.9. So no cost shows.
On a machine of its own the meter took 0.06 of a core, until it left the kernel's threads out.

## 255 separate virtual machines

The question for 0.8.0: at 120 servers and 104 tenants, how do the four programs compare with their alternatives, and are all answers right, also when a server is killed in the middle of the job?
One machine can't answer it, since it plays four servers, and its round trip hides how little is in flight.

**Every tenant finished and passed its check in all eight runs, the kill included. But the job is no faster than in 0.7.0: the geometric mean is 1.15, 1.16 and 1.07 of the alternatives', where the target is 0.5.** Training takes 2.2 times as long.

The product is 858ac0f8, with the same layout, seeds and links of 1.5 Gb/s [as for 0.7.0](#255-separate-virtual-machines-in-070), but on other machines. The sides ran in turn, and each run on fairfetch had a fresh cluster, whose daemons stood idle during the alternatives' run before it.
The least round trip was 2 ms, and the benchmark's own programs were built for AVX2. **The hosts withheld 14 to 15% of the servers' processor time in every run, and 45 to 63% of the worst server's.** The tunnels took a third of a core on each server.
So this is far slower and noisier than Tarnwell's cluster, and a difference of a tenth between two runs means little.

| median seconds of 26 tenants | fairfetch | alternative | ratio | in 0.7.0, once | the slowest tenant | on the alternative |
|---|---|---|---|---|---|---|
| training | 59.8, 54.4, 62.8 | 27.2, 26.4, 28.1 | **2.20, 2.06, 2.24** | 2.49 | 83, 106, 129 | 36, 61, 46 |
| serving | 49.6, 51.4, 53.0 | 39.0, 37.8, 42.8 | **1.27, 1.36, 1.24** | 1.15 | 71, 126, 91 | 59, 73, 66 |
| graph | 20.0, 19.8, 19.4 | 33.0, 32.8, 35.8 | 0.61, 0.60, 0.54 | 0.69 | 37, 36, 42 | 45, 58, 51 |
| columnar | 25.7, 27.4, 22.7 | 25.1, 25.4, 25.8 | 1.03, 1.08, 0.88 | 0.89 | 61, 51, 67 | 48, 45, 53 |

Serving is worse than in 0.7.0 in all three runs, and training and the graph are better. 0.7.0 was not run on these machines, so the code and the machines can't be told apart.
Flooders stop after 70 s, so the slowest tenants ended with no flood.

One more run came first, and took 50.0, 38.2, 20.5 and 23.2 s, which is a mean of 1.01. It is not comparable: its command reached the machines only 42 s before the start, so 46 tenants began up to 81 s late and had fewer rivals. Its answers were right too.

| the second pair, up to the 90% | cores busy | link out, in | on the alternatives | one call, p50 and p99, ms | on the alternatives |
|---|---|---|---|---|---|
| servers | 47% | 27%, 10% | 36% busy; 45%, 9% | | |
| flooders | 58% | 0%, 41% | 59% busy; 0%, 96% | | |
| training | 14% | 12%, 10% | 27% busy; 57%, 46% | a step: **804, 3,976** | 333, 1,557, in the next lookup |
| serving | 24% | 1%, 16% | 17% busy; 0%, 19% | 19.2, 118 | 16.3, 89 |
| graph | 29% | 1%, 25% | 15% busy; 1%, 17% | | |
| columnar | 25% | 0%, 17% | 27% busy; 0%, 21% | a scan: 147, 4,111 | 79, 4,465 |

The controller made 106 to 127 maps in the first 70 s, and sent 250 to 420 MB. It suspected a live server 15, 19 and 18 times in a run, loading included: 41 times as slow, 9 on complaints and 2 for silence.

### A server is killed

One server was killed 8 s into a further run, and stayed dead. Its group was the one that had two tenants of each program. The map without it came 0.11 s later. **No call failed, every check passed, and no region lost a block.**
No shard was degraded 39 s after the kill, which includes the repairs for seven other suspicions. One of those took a second server of the same group out for 0.08 s.

| the group's two tenants | seconds | with no kill, in groups with two trainers: median and range | the longest call under way in the second after the kill | the median call before, and from 1 to 6 s after |
|---|---|---|---|---|
| training | 81.8, 81.6 | 55 (46 to 81) | **6.5 and 5.0 s** | 1.2 s, 4.3 s |
| serving | 60.5, 61.0 | 54 (41 to 69) | 207 and 177 ms | 22 and 25 ms, 57 and 71 ms |
| graph | 26.3, 28.5 | 22 (17 to 42) | not timed singly; its bytes halved for 2 s | |
| columnar | 24.8, 29.4 | 25 (18 to 61) | 1.1 and 1.2 s, which is usual for a scan | 85 and 184 ms, 0.3 s |

So training lost up to 27 s, serving 7, the graph 5 and columnar 2, against those medians. That is one kill, and placement alone moves a tenant as far: trainers on the same eight servers took 51 to 81 s in the other runs.
The steps' stall is clear, though. It lasted for seconds after the failover, while the shards were being copied, and was not traced. All tenants' medians in that run were 70.3, 51.9, 22.2 and 24.8 s.

Training's check is exact only for the steps that it takes in turn before the start. Of the timed steps, it shows a lost or doubled one in the rows that were used once. [The final check](final-check.md) covers the rest, on one machine.

### What stands in the way at 120 servers

1. **Trainers share their group's servers, and placement stacks them.** A trainer takes 40 s alone in its group, 55 s as one of two, 63 s of three and 91 s of four (medians of 15, 34, 21 and 8). Those of one group mostly end within a few seconds of each other.
   That is the tail that 0.7.0 left untraced, together with slow machines. Placement evens out tenants and not their load, whereas the benchmark spreads each alternative evenly. But 26 trainers in 15 groups would still be mostly two to a group, so this is the tail and not the median.
2. **The servers' threads wait for a core two to three times as long as they run,** though the cores are 47% busy: `ff-write` 0.12 + 0.24, `ff-bulk` 0.11 + 0.25, `ff-batch` 0.08 + 0.25. A step needs all eight servers and their backups, so it probably goes at the pace of the one whose host withholds most.
3. **The window was the wrong guess,** or the smaller part. With [three times as much under way](wider-steps.md), the median step takes 804 ms where it took 817.
   Ten machines, with four servers and one tenant of each program, showed the same. Training took 37.2 s on 0.7.0, 31.5 s with a draft of the wider window, and 23.7 s on the parameter server. Alone and with no flood it took 22.1 and 19.0 s. Each ran once.
4. **Serving is bound by round trips** on both sides, and slows with the trainers beside it: 44 s beside one, 54 beside two and 64 beside three. With none it took 49, so that is not all.

## 255 separate virtual machines, in 0.7.0

The question: one machine plays four servers and four tenants, with one group, one clock and no real network. Does the main job keep its times when 120 servers in 15 groups serve over a hundred tenants at once?
Or do placement, the controller, or servers that are falsely suspected add a tail that four servers can't show?

**All 104 tenants finish with right answers, but the times are not kept: the geometric mean is 1.15 of the alternatives', and training takes 2.5 times as long.** With 0.6.0 [the control plane collapsed](#the-collapse).

There were 120 servers of 2 cores, 104 nodes of 4 cores with 26 tenants of each program, 30 flooders of 2 cores, and one controller of 4 cores with its etcd. The product is 1acbd224. Each side ran once, on the same machines, with seeds from 2027 on.
Token buckets held every link to 1.5 Gb/s, the controller's too, and the least round trip was 4 ms. The network runs through tunnels, which took 0.1 to 0.5 of a core on each machine, and the machines' speeds differ. So it is far slower than Tarnwell's.
The machines had no AVX-512, so the benchmark's own programs were built for AVX2. One tenant on fairfetch began 16 s late, and its time counts from its own start. fairfetch's servers stayed up during the alternatives' run, and used 0.07 of a core each.

| median seconds | fairfetch | alternative | ratio | the link's limit | the cores' limit | over the limit | fairfetch at 25cbc7d9, on other machines | ratio in 0.6.0 |
|---|---|---|---|---|---|---|---|---|
| training | 61.8 | 24.8 | **2.49** | **20.4** | 2.9 | 3.0 | 57.3 | failed |
| serving | 42.2 | 36.6 | 1.15 | **7.8** | 6.0 | 5.4 | 42.0 | 1.19 |
| graph | 20.5 | 29.6 | 0.69 | **5.0** | 3.6 | 4.1 | 16.4 | 0.50 |
| columnar | 22.7 | 25.4 | 0.89 | 3.5 | **5.4** | 4.2 | 30.5 | 1.72, of 21 |

25cbc7d9 is 0.6.0 with little more than [deltas and windows](map-traffic.md), and ran on machines with AVX-512. Training's limit counts rows, and not bags. The flooders got 35% of their links on fairfetch, and 88% on the alternatives.
They stop after 70 s, so the last trainers ended with no flood.

| phase, on fairfetch | half | 90% | last | on the alternative | one call, p50 and p99, ms | on the alternative |
|---|---|---|---|---|---|---|
| **training** | 60.2 | **126.3** | 133.2 | 23.9, 29.2, 38.5 | | |
| steps | 59.6 | 123.6 | 130.9 | 22.8, 28.3, 37.6 | **817, 6,030** | 317, 1,182, in the next lookup |
| **serving** | 41.8 | 60.3 | 69.7 | 36.5, 50.5, 56.6 | 16.7, 85 | 15.4, 71 |
| **graph** | 20.5 | 26.0 | 29.1 | 29.3, 34.6, 40.3 | | |
| sampling | 17.1 | 22.5 | 25.1 | 11.3, 15.3, 18.4 | | |
| walks | 19.3 | 25.0 | 27.7 | 27.8, 33.1, 38.5 | | |
| **columnar** | 22.5 | 43.4 | 62.3 | 25.4, 33.3, 55.1 | | |
| scans | 21.1 | 40.8 | 58.9 | 23.8, 31.0, 53.6 | 115, 4,357 | 75, 4,400 |
| point queries | 21.9 | 42.6 | 61.2 | 25.0, 32.7, 54.7 | 101, 522 | 108, 462 |
| written results | 22.5 | 43.4 | 62.3 | 25.4, 33.3, 55.1 | 666, 2,182 | 485, 1,351 |

| up to the 90% | cores busy | link out, in | waiting for messages | on the alternatives, a link was full | why the last was last, on fairfetch |
|---|---|---|---|---|---|
| servers | 50% | 24%, 9% | 89% | 2% | |
| the controller | 33% | 3%, 4% | | | |
| training | 13% | 9%, 8% | 55% | 64% | **2.21** times the median's time, with its CPU seconds: waiting |
| serving | 29% | 1%, 16% | 72% | 9% | 1.66, with 1.24: waiting |
| graph | 36% | 1%, 28% | 76% | 19% | 1.42, with 1.20: waiting |
| columnar | 28% | 0%, 18% | 38%, and 17% for its disk | 13% | 2.74, with 1.42: waiting |

| the controller | 0.6.0 | 25cbc7d9 | 1acbd224 |
|---|---|---|---|
| Maps in the first 70 s | about 410 | 246 | 136 |
| Sent in that time, MB | 7,000 | 975 | 438 |
| Of maps in the whole run, loading included, MB | | 100 | 46 |
| Suspicions in that time, and in the whole run | 12, 539 | 61, 90 | 11, 25 |
| A commit, mean ms | | 5.6 | 3.9 |
| Written results, p50 ms | 1,615 | 842 | 666 |

Of the last 25 suspicions, 16 were of slow machines, 6 came from complaints and 3 from silence. Most of what the controller still sends is checkups.

### What stood in the way at that size

1. **Training waits, with its link 23% full.** The parameter server fills 90% of it. A step takes 817 ms where its 5.2 MB need 28, and nothing that the meters watch is full, so too little is probably in flight for this round trip.
   A thread has 1 MiB of writes under way, and the servers' threads wait for a core twice as long as they run. Neither was traced, nor why a tenth of the trainers take twice the median's time.
2. **Serving is bound by round trips,** on both sides.
3. **Groups are unevenly full,** at 0.9 to 1.8 GiB a server. Placement evens out tenants, and can't know that a trainer will take a checkpoint.

### The collapse

This is the same job at 5113ee74, which is 0.6.0 in all that matters here.

| seconds from the start | what happened |
|---|---|
| Before it | While the tenants loaded their data, the controller made 378 maps, and suspected a live server 13 times. |
| 0 to 70 | It made about six maps a second and sent 7.0 GB, which is 0.8 Gb/s. It suspected a live server 12 more times. By then the agents had logged 7,500 lapsed leases. |
| 70 | The checks began. Each trainer restores and then deletes its tables, and one `status` and one `region list` of about 4,700 regions ran. The controller heard no server for 0.6 s. |
| 84 to 99 | etcd, on the same machine, took up to 0.5 s for a read. Links to the controller broke and were made again. |
| 111 to 114 | It suspected 104 live servers. From then on, nearly all shards were degraded, and servers were suspected and back several times a second. |
| 160 | The last jobs were stopped. |
| 200 | All 3,840 shards had no copy up. |
| 230 | 280 MB waited in the controller's sockets, and 42 to 47 MB in its link's queue, while 0.9 Gb/s left. The daemons were then killed, so whether it would ever have recovered is not known. |

22 trainers had finished their steps, and failed in the check or were stopped there. Four had not finished after 160 s. Of the columnar tenants, two got `EIO` in the check, and three had not finished.
The errors were timeouts of reads, "no controller can help", and "servers are down, and the rest have no room".

[map-traffic.md](map-traffic.md) has the causes, and what ended them.

## 87 separate virtual machines

An earlier run at a third of that size, when no more machines could be had. There were 40 servers of 2 cores in five groups, 36 nodes of 4 cores with nine tenants of each program, 10 flooders of 2 cores, and a controller.
Token buckets held each link to 1.5 Gb/s. Four TCP streams got 1.2 to 1.4 Gb/s through it, and a round trip took 1.7 to 3.2 ms, which is far longer than Tarnwell's. The network took 0.1 to 0.3 of a core on each machine, and the machines' speeds differ.
The product is f00bfa5a, which has neither pooling at the servers, nor the one rule for polling, nor reading ahead by Parquet's footers. Each side ran once, with seeds from 2027 on.

| median seconds | fairfetch | alternative | ratio | the link's limit | the cores' limit | over the limit |
|---|---|---|---|---|---|---|
| training | 66.5 | 22.8 | 2.9 | **20.4** | 2.2 | 3.3 |
| serving | 47.0 | 25.5 | 1.8 | **7.9** | 4.2 | 6.0 |
| graph | 26.0 | 19.7 | 1.3 | **5.0** | 2.6 | 5.2 |
| columnar | 28.4 | 17.2 | 1.7 | 3.5 | **4.7** | 6.0 |

The geometric mean is 1.85. The cores' limit is here the fewer CPU seconds of the two sides, as local memory was not run. The flooders got 52% of their links on fairfetch, and 99% on the alternatives.
On fairfetch, seven of the nine serving nodes were still preparing at the start, and began 12 to 27 s late. Their times count from their own start, and training has only the seven tenants whose check could finish.

| phase, on fairfetch | half | 90% | last | on the alternative | one call, p50 and p99, ms | on the alternative |
|---|---|---|---|---|---|---|
| **training** | 65.2 | 80.7 | 82.8 | 22.3, 27.7, 28.3 | | |
| steps | 50.7 | 75.4 | 80.7 | 21.6, 26.1, 27.5 | 743, 1,335 | 332, 943, in the next lookup |
| **serving** | 43.6 | 49.5 | 54.8 | 25.3, 34.2, 34.4 | 17.7, 75 | 10.8, 52 |
| **graph** | 26.0 | 29.2 | 29.2 | 19.7, 27.7, 27.7 | | |
| sampling | 23.9 | 26.8 | 26.8 | 8.8, 11.2, 11.2 | | |
| walks | 25.4 | 28.3 | 28.3 | 18.7, 26.8, 26.8 | | |
| **columnar** | 28.4 | 38.4 | 38.4 | 17.2, 29.6, 29.6 | | |
| scans | 27.0 | 36.5 | 36.5 | 16.1, 28.1, 28.1 | 363, 3,577 | 59, 3,095 |
| point queries | 27.9 | 37.8 | 37.8 | 16.9, 29.3, 29.3 | 122, 462 | 71, 326 |

With nine tenants of one process, the 90% is the last.

| up to the 90% | cores busy | link out, in | waiting for messages | had finished | on the alternatives, a link was full | why the last was last, on fairfetch |
|---|---|---|---|---|---|---|
| servers | 56% | 35%, 16% | 100% | | 12% | |
| training | 41% | 29%, 26% | 82% | 17% | 79% | 1.27 times the median's time, with 1.15 times its CPU seconds: waiting |
| serving | 51% | 1%, 23% | 92% | 8% | 33% | 1.26, with 1.24: a slower machine |
| graph | 40% | 1%, 22% | 85% | 12% | 40% | 1.13: no tail |
| columnar | 46% | 0%, 21% | 72% | 23% | 36% | 1.35, with 1.33: more work, or a slower machine |

Disks held no host back for more than 2% of the time. The fixed task that tells slow machines is noisy: it took 0.65 to 2.2 times its median on nodes whose programs took the usual CPU seconds.

### What it says to fix first

**The machines mostly waited, so change how they coordinate.** On fairfetch no link and no host's cores were full for more than 2% of the time, while the parameter server kept training's link full.
One machine hides this, because its round trip is some tens of microseconds.

1. **Too little is in flight for a long round trip.** The graph's sampling fills 25% of its link, where the alternative's fills 84%, and training 41% against all of it. Which windows or serial exchanges cause that was not traced.
2. **The servers' threads wait for a core though the cores are 56% busy:** `ff-batch` ran 0.09 and waited 0.36. Every request pays that wait.
3. **A group filled while the cluster had room.** Two trainers could not restore their checkpoints: a snapshot failed with "server 6 is full", though 38 of 94 GB were reserved, and that server used 2.6 of its 5 GiB. The other groups' servers used 1.4 to 1.7.
   The cause was in the controller's accounts, and is mended: a state in its table's blocks has one block but its table's stretches, which counted whole. So two trainers' tables, checkpoints and restores
   counted as 11.4 GiB in place of 5.7, beside 7.3 of other tenants', in a group with room for 18. `Groups.AStateInItsTablesBlocksTakesNoRoomForThem` shows it. The run was not repeated.
4. **A live server was suspected** once while the data was loaded, and was back 0.1 s later. Its 64 shards were degraded for 1.2 s. The same happened once among four such servers, and took 4.8 s to mend.
   Agents also logged 448 lapsed leases, 324 of them in the ten seconds around the start. Neither was traced.

No answer was wrong. With only four servers, links of 1 Gb/s and the product of c228172b, training had not ended after 110 s.
