# A hundred jobs on one node

**Problem.** 100 scanning jobs took in 5 to 6 Gb/s of a 25 Gb/s link (`data_path crowd`). In the one-node incast drill at full rate the link was
25% full, and a bystander's p99 ratio was 3.7.

Figures are real processes on an idle 32-core AMD EPYC (Zen 3) VM. Runs of one build differ by about 10%.

## The limit

A block has 1.31 µs of the link. A profile of one warm scan gave the agent about 1.7 µs of table work for it (fetch record, index, eviction,
predictor) and 1.5 µs of bytes (the kernel's copy 45%, the store 30%, the checksum 10%). With 100 jobs every table is cold when its turn comes, and one
thread that did both took 5.8 µs a block. So a link needs at least 4.5 cores' worth, and one lock around the tables allows about a third of that.
The profile was flat: no function had over 7%. No tuning could find a factor of three there.

## Options

| option | verdict |
|---|---|
| A lock for each job, inside one Agent | Not built. Fetches, the batcher, admission and the links are touched for every block, so the shared lock would stay on the path. The simulator would no longer run the real thing. |
| Several Agents on one set of links | Not built. Every message must be routed by job, and each invalidation and grant must wait for all of them. |
| **Several Agents, each with its own host** (7aa8635) | Chosen. The state machine did not change at all. |

| 100 jobs, two runs | Gb/s | agent CPU, µs a block, spinning included |
|---|---|---|
| before | 5.9, 5.2 | 11, 13 |
| 1 partition | 5.6, 5.6 | 11, 12 |
| 2 partitions | 12.1, 10.5 | 11, 13 |
| 2, each with a planner thread | 12.3, 12.2 | 15, 16 |
| 4 partitions | 19.2, 19.8 | 14, 13 |
| 4, with no bulk threads | 20.5, 21.1 | 6.4, 6.2 |
| 4, with 460e225 and the lost prefetch instructions (below) | 21.8, 21.4 | 12, 12 |
| the same, and bulk threads never plan | 25.4, 25.0 | 10, 10 |

It scales with locks, not with threads. Partitions of one thread are twice as frugal, but a miss then waits behind a 64 KiB receive, so the default keeps
the bulk thread. The last row is the best here and the worst in the incast drill, which has three events for each block: 57 to 62% of the link against
72 to 75%. So bulk threads still help to plan, and the limit rose from four partitions to eight.

## Against the last release

Three alternate runs. The local cluster gave the node eight partitions, and seven in the drill.

| | bdab308 | b7078e8 |
|---|---|---|
| 100 jobs, Gb/s | 6.2, 5.6, 5.5 | 20.0, 22.5, 21.2 |
| one scan, Gb/s | 13.1, 14.7, 12.9 | 17.6, 15.3, 15.7 |
| its agent's CPU, µs a block | 5.0, 4.5, 5.1 | 3.7, 4.3, 4.2 |
| the reporting jobs' mean time, ms (0b60263: 1,577, 1,623, 1,567) | 1,339, 1,334, 1,304 | 1,369, 1,267, 1,413 |
| incast on one node at full rate: the link's use | 0.25 (one run) | 0.91, 0.94, 0.90 |
| its bystander's p99 ratio | 3.7 | 1.48, 1.19, 2.78 |

Eight partitions were no faster than four for the 100 scans, and spin for twice the CPU. Three reading threads and two servers may be the limit there.

**The drill's p99 promise is not kept at full rate.** I took the cause to be that spinning threads had every core. With two cores left free the ratio was
29.9, 1.67 and 0.70, and with four 2.56, 2.26 and 1.55, so that is not it. With four partitions, the earlier admission and a link 72 to 75% full it was 1.2 to 1.6. The
extra 150 to 500 µs is much longer than any step of a thread. A queue on the node's wire at the barrier would fit, but I have not traced it.

**Jobs that run alone gained nothing.** They wait for round trips, and not for the agent. Of a miss's 45 µs, 20 are the delay, about 17 the kernel and 4
ours, so even a free agent would give a tenth. Turns of 6 accesses in place of 14 were within the noise on four jobs. Writes are in [write-hops.md](write-hops.md).

## One reader, again

Three runs of 0.7 s each, in Gb/s. The variants were switches in a working copy.

| | one scan | with a planner and two bulk threads | 100 jobs |
|---|---|---|---|
| as it is | 13.2, 14.9, 15.9 | 12.9, 15.5, 10.9 | 20.6, 19.3, 22.5 |
| up to 48 requests in a send, not 12 | 13.1, 14.3, 15.8 | 17.7, 18.9, 19.2 | |
| turns three times as long | 16.4, 13.7, 14.1 | 18.3, 19.0, 19.2 | with both: 22.2, 21.1, 20.9 |
| both, and guesses further ahead | 15.6, 14.5, 15.2 | 18.1, 13.5, 17.0 | |

The middle column follows where the threads land more than the change, so none was kept. The thread that keeps the tables is the limit, at about 2 µs a block for the link's 1.31.
No function has over 5% of it. Reaching 22.5 Gb/s needs a run of blocks to be one fetch record, one decision of the eviction rule and one step of the predictor. That was not built.

## What they share

- **One Admission.** Giving each partition its own would let a tenant double its share by spreading its jobs, and split its accuracy. A lock for each
  block would bring the bottleneck back. So each saves its reports and hands them over when it looks for a turn, and whoever looks gives out the
  others' turns too. For that a turn can stay open while others are given.
- **Nothing else.** A partition has its own links, leases and map. It writes under its own node id (4,096 apart), so write ids need no agreement.
- **The cost is connections**: two to each server for each partition. One starts only when all others have four jobs, and Tarnwell's nodes have two or three,
  so its 48,000 links stay as they are. If every node ran eight, a server would have 6,400 sockets, and an invalidation would name more sharers.

A job never moves. Four busy jobs can share a partition while others hold idle ones.

## Small changes

| change | alone |
|---|---|
| One store fence for four landed blocks | The stall behind the fence fell from 7 to 10% of the bulk thread to 1.5%. |
| Prefetch instructions that g++ had removed as having no effect | The ghost table's lookup fell from 6 to 7% of the planner to under 2%. |
| Four turns in a row for one job, while its tables are warm (460e225) | 21.2 and 22.0 Gb/s against 21.8 and 21.4. Removed. |

## Wrong guesses

- That polling 100 rings was much of the cost. Parking idle jobs changed nothing here.
- That the ghost table missed in spite of its prefetch because of nested paging. The prefetch was not in the binary.
