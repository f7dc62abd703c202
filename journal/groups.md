# Groups of servers

Every region was hashed over every shard, and each server's copies were scattered over as many partners as possible. A batch of 256 rows took
4.4 to 7.4 times as long on 100 servers as on 8, and 54% of the pairs of 120 servers shared a shard.

## The design

Only the last option of each row was built. The others were rejected on paper.

| question | rejected | built |
|---|---|---|
| What does a region name? | A list of shards, which is too long for a million regions. An arc of a ring, which widens as the cluster grows. | Bands of 32 shards, in 8 bytes or less for a small region. The map gives bands to groups. |
| How does a region grow? | A fixed function of the offset: a thousand empty files that all grow would overfill one band. | Each doubling adds a stretch, which is placed like a new region and charged whole. |
| How does a cluster grow from 4 to 120? | Its first 256 shards, which make 8 bands for 15 groups. | New, empty bands. An older region records how many shards it is hashed over. |
| When does load move? | As soon as a group is hot, which would copy gigabytes for a burst. | Once a shard of a hot group has served twice its size, which is what moving it costs. |

A cluster of one group hashes regions over all its shards as before, since 32 shards load 10 servers unevenly.

## What it gains

`fairfetch sim scenarios/tarnwell.toml --length 0.15`, one run each. No region asks for more servers, and neither run had a wrong read.
The second build also has changes to the servers' reads and to writes, so the difference is not that of groups alone.

| | before | groups of 8 |
|---|---|---|
| Million blocks/s used while every job ran | 36.3 | 38.6 |
| Median batch of graph rows, and of embedding rows, in µs | 349, 368 | 113, 203 |
| Mean time of the embedding jobs that read blocks, in s | 0.548 | 0.558 |
| Use of the busiest server's demand threads | 16% | 32% |
| Blocks copied between servers | 27,800 | 51,350 |
| Longest time with a copy missing, in ms | 150 | 100 |

The scenario's data is far too small to show what a rebuild costs.

## Widths

Only 8 was run. This table is arithmetic, for 120 servers in six racks. Hot spots at other widths have not been measured.

| servers in a group | 8 | 12 | 120 |
|---|---|---|---|
| Pairs that share a shard | 5.9% | 9.2% | 54% |
| A region's bandwidth before load moves, in Gb/s | 200 | 300 | 3,000 |
| Servers that share a rebuild | 7 | 11 | about 60 |
| The most of a group that goes with a rack | 25% | 17% | 17% |

8 was chosen so that a batch asks about as many servers in a large cluster as in a cluster of 8. Room is promised for the whole cluster
at any width, because a group borrows what it lacks.

## What failed

- A region can name shards that a node's map doesn't have yet. Without a check for that, 7 of the first 200 grouped seeds failed, six of them on the
  agent's invariant about lessors and one on linearizability. With the check in reads alone 4 of 300 failed, and with it in writes too, none.
- A rebuild is shared by far fewer. One server had a part in 24 of a dead server's 64 fills, where an even share is 18, and where no server had over 4 before.
- Above 75% full, copies go to the emptiest server and not evenly over a band. A hot region that was lent to a second group in a full cluster reached 14 servers, not the 16 expected.

## A region that is made just after two deaths

The test of loading beside two dead servers failed in 12 runs of 16. A controller stops hearing a killed server at once, and `status` says so, but the map records it a moment later.
A region that was placed in between got the lost shards. Placing now waits, for a bounded time, until the map has no server up that the controller doesn't hear. Then 16 runs of 16 passed.

## A hundred real servers against eight

`tools/group_rows.py` on one machine, three alternating runs, in median µs a batch of uncached rows of 256 bytes. The machine's other cores were busy.

| cores | servers | a region's width | 256 rows of one table | 64 rows of each of 26 |
|---|---|---|---|---|
| 8 | 8 | 8 | 233, 150, 231 | 1,246, 1,393, 1,135 |
| 8 | 100 | one group | 291, 214, 197 | 1,700, 1,242, 1,292 |
| 16 | 8 | 8 | 122, 119, 110 | 925, 708, 692 |
| 16 | 100 | one group | 266, 118, 245 | 1,411, 1,251, 1,514 |
| 16 | 100 | 24 or more | 617, 539, 717 | 2,877, 3,061, 3,370 |
| 16 | 100 | 100 | 1,017, 1,009, 1,002 | 10,527, 9,810, 10,795 |

A group is 4 to 7 times as fast as a region on every server. On 16 cores the large cluster still takes twice as long as the small one, because a local cluster's threads poll only
if every daemon can have a core: the eight poll, and the hundred sleep. On 8 cores both sleep, and the medians are within 8%. The first guess was that the agent lacked threads,
since a crowded cluster gives it one courier. With four, and a bulk and a planner thread, the hundred took 246 to 294 and 1,473 to 1,817 µs, so that was dropped.
