# Charging the simulator for the daemons' work

**Problem.** The simulator had no processors, so a send to each of 120 servers cost a batch nothing, and a server answered any number of
single reads at once. Real servers' demand threads are full at a third of the link ([demand-threads.md](demand-threads.md)).

## The model

Each daemon has the threads that it gets by default, and work queues for them (089edbc). The figures are those of loopback.

| work | cost | source |
|---|---|---|
| A send, for all that is ready on one connection | 5 µs, and 1.3 for each 4 KB | 6 to 9 µs in [rows.md](rows.md) and demand-threads.md |
| A receive | 1.5 µs, 0.3 or 0.4 for each message, and 1.2 or 1.5 for each 4 KB | Fitted, so that one job takes in about the measured 480,000 blocks/s |
| A piece at a server; an access shown to a predictor | 40 ns; 300 ns | Estimates |
| A new map | 100 ns a shard, for every thread | A guess |
| The rest of the stack | 4 to 8 µs each way | Fitted to a miss's median of 46 µs |

| rejected | why |
|---|---|
| Charging the time that each call really takes | It would find any step that grows with a cache. But no run would repeat, and the simulator's cold caches make each call ten times slower than a daemon's. On paper. |
| The lock, and an agent's partitions | Demand gets the lock first, and Tarnwell has two or three jobs on a node. On paper. |
| Charging a send to the threads of its lane (089edbc) | A bulk thread's invalidations then held up the demand threads, and I chased a p99 ratio of 2.24 that no real server has. Since d92cfae the thread that made it pays, which is what exposed the reports below. |

So a step that grows with a cache or a store is still free here. `--free-work` gives the old model, but for 1 to 5 µs less on each hop.
The fault trials charge nothing, so their seeds did not move.

## What it found

All are simulated, one run each. None showed with free work, or with four servers.

| fault | how it showed | mend | before; after |
|---|---|---|---|
| Beside another tenant a batch goes in turns of 64 KiB, and each turn took a row or two from every server. | 1,600 rows beside a scan, on 120 servers: the median wait, against 1,217 µs without prefetching | Ask one server after another (3a2b4f7) | 1,937; 1,200 µs |
| A neighbour that only prefetched made a batch wait for turns. Without prefetching it never did. | The same batches' p99, against 1,380 µs | Only batches are company (0ab7e35) | 2,286; 1,421 µs |
| Every 40 ms the demand thread reported use to all 120 servers in one go. | Reads that queued 80 µs or more for an agent's thread, on nodes with no job of rows too | Two reports at a time (e0163f3) | Not measured alone |
| At 0.125 Gb/s nearly every batch carried an echo. | Counting sends by type: answers and witnesses were 45% on top of the rest | On a clear path an echo waits for 32 KiB (73d62db) | See [many-daemons.md](many-daemons.md) |

I blamed the second on prefetches queueing ahead of the batch in the node's bulk thread. Holding them back while a batch was out gave
637 µs for 645 on 12 servers, and a cap of 256 KiB on them changed nothing. Letting the batch go unpaced gave 398, against 364 without prefetching.

**A share error of 20 to 23% was the flooder's.** After a server's death, one flooder of rows got nothing for 400 ms. I suspected the
refusal of its hints, but only 79 were dropped. The death had voided cached rows of some shards, and the flooder looked at the same four rows
to tell whether its oldest had been overtaken. When those were lost too it stopped hinting, and so was not backlogged (cd23ea0: 41%; 0.06%).

## What it found and I left

**An incast's first reads queue for the primary's threads.** 200 jobs that cross a barrier wait 756 µs for block 0, with prefetching or
without. Prefetching leaves each about 60 misses, so that read is its p99: a ratio of 2.26, where free work gives under 1.5. Fewer shortcuts, and
4 or 16 nodes to a relay, gave 670 to 764 µs. Sending each node to a copy by a toss gave 499 and a ratio of 1.41, but partly by slowing the
baseline from 331 to 353, and it would double the servers that a small batch asks. The test of that incast keeps free work.

**A flooder slows the jobs on its own node.** It fills the agent's bulk thread before the node's link, and nothing shares that thread by weight.
At a tenth of the size, a join beside it stalled for 1.96 s, and another for 0.35. Their p99 held.

## Speed

A fetch costs about 15 µs, and no function takes over 3.3% of that: it is cache misses in the production code, as each of 520 hosts runs for
14 µs in turn. Huge pages for the heap saved 13%, which was not worth a mechanism. So I traced on smaller runs, and those found everything above:
`--size 0.1` for the links, `--length 0.1` for what needs 120 servers, and four nodes on 120 servers for one job's batches, which takes seconds.
At `--length 0.1` cold caches and the jobs' common start set the tails, so it gives no verdict.

## Tarnwell

At c5d378f, p99 is 1.57 for the worst of 380 tenants, and holds at a tenth and a quarter of the size. Listing what filled the demand threads' long
rounds, with the rule below, gave one cause: **updates of shared rows**. Twenty trainers each cache the table, so each step's 128 rows are invalidated at 19 nodes, from as many as 120 servers.
Of the 431,000 messages that agents sent in such rounds, 398,000 confirmed an invalidation, about 23 at a time. Servers' long rounds are the other end
of the same. That is so without prefetching too, but there the block jobs run far longer than the trainers, so most of their reads never meet it.

Next I would send a bulk write's invalidations on the bulk lane. That needs a sequence for each lane, and I did not build it.

| p99 ratio | as it is | batches of more than eight messages take the bulk lane |
|---|---|---|
| Tarnwell | 1.57 | 2.16 |
| At half the length | 1.56 | 1.50 |
| A quarter of the size, with 1.5 and 2 times its jobs | 2.20, 2.54 | 2.00, 2.36 |

That rule was two lines, and was not committed. I expected it to be the mend, since a batch of small rows holds the demand thread for 100 sends. The short
runs favoured it a little, and the full one did not.

With 7% more jobs, and that rule off, two tenants were at 2.2 as well, so one run each does not show that the rule caused it. I did not trace those two.

**Where shares first break.** With work charged they hold up to three times the jobs. With free work they break at three times, where jobs' prefetches leave
the rivals 80 to 1,300 blocks in each 100 ms. The tenants that are off are the flooders of rows. When the link stalls, a server drops a message of
hints, the flooder waits for it and reads nothing, and its accuracy and its share fall together. Letting it notice sooner (ad1970d) took the error from 68% to 12.3%. The
flooders of blocks stayed in proportion. The earlier 11.4% at 2.4 times is now 3.5%.
