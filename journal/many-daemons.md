# Real processes: the slice and the full count

## The full count lost 40% of its throughput

520 daemons carried 120,000 blocks/s where they had carried 270,000, with 860,000 context switches a second. Polling with
`yield` was the suspect, since it had done the same once before. A profile showed `epoll_pwait2` and the planner's
`mark_asleep` instead. A hit makes no system call, so a sleeping agent looks for hits on a timer: after 100 µs, and then less
and less often. That is some twenty wake-ups for each access of a job that is slowed 200 times.

Guesses run 2.5 round trips ahead, so a nap of half a miss's round trip costs them little (3896a1f). On 20 cores, one run
each, that took 101,000 blocks/s to 167,000. Scaling the nap with the timeouts would have fixed this scenario too, but not a
real cluster with a long round trip.

## A failover took a whole lease

With a server killed soon after loading, jobs stood still for 85 s, which is 425 ms at full rate. The loaders' agents had
closed their regions, so they no longer confirmed new maps, and the servers waited out their leases. Any job that had just
ended would have done the same. An agent now confirms while a lease of its may be live (365590d): 12 ms in the simulator.
The fault tests had missed it because their agents never close their last writable region.

## The promises at the full count

Four runs, all on a machine whose host withheld 9 to 34% of its time. Shares held twice at 400 times slower (9.2%, 6.9%), and
broke twice at 200, where the processors were full (47%, 90%). p99 broke in all four. In the first two it was the incast's
own jobs: see [incast.md](incast.md). After that fix they were at 1.18, but the other classes went from about 1.05 to between 1.6
and 4.9. They send 0.8% of their reads to the hot server, which is again full of demand, so their p99 may sit on that edge.
I did not separate this from the host's noise. The run at 200 moved 182,000 blocks/s once, and 61,000 on the worse host.

## With relays

I expected [relays](relays.md) to be the whole cure. Simulating the scenario showed that it broke p99 even without its incast, by
2.1 at full rate and 4.4 at 400 times slower: up to 99 jobs share each small table, and are crowds themselves.

**Shares.** At 400 times slower they were up to 246% off, also with idle processors. Printing each rival's blocks by half seconds showed them
in proportion to accuracy alone for 1.2 s, and exact after that. The weights had not reached the map yet: the controller gathers catalog changes for
half a heartbeat, which had been stretched to 10 s. It no longer is (fa33310), and shares held in all seven runs since. Founding
waited for two stretched heartbeats in the same way, and took 40 of a start's 49 s (5a151f1).

**p99.** The other classes' ratios fall as the processors empty, and hold at 800 times slower. Even there 80% of the processors'
time is taken, and I did not profile that. The incast's own jobs stay at 1.8 to 1.9, for their first read. I made 400 and then 800 the
scenario's factor, and put 200 back: a test should not be eased because it failed.

A slowed cluster is not an exact miniature. The use window, the accuracy's memory and the job window's targets are not stretched,
so in the simulator at 400 times slower the graph jobs' accuracy is 74%, against 86% at full rate.

## Where the processors went

The profile was flat: a million context switches a second, at about 40 µs a wake-up. So I counted wake-ups by cause. Figures are single
runs of 11 to 15 s with prefetching.

| thousands a second | agents: socket | delay's end | nap | servers: socket | delay's end | idle | incast's p99, ms |
|---|---|---|---|---|---|---|---|
| Before | 143 | 92 | 164 | 140 | 54 | 3% | 58 |
| Long delays count from the send (e576d89); four threads for jobs | 0 | 137 | 289 | 4 | 151 | 16% | 28 |
| Naps follow the least miss (7df338a), no polling, and [spots](relays.md#scattered-crowds) | 0 | 142 | 87 | 4 | 148 | 14% | 15 |

- The emulator woke a thread twice for each frame. Idle time rose little, because the jobs are a closed loop: they went from 263,000 to 300,000 blocks/s.
- The estimate of a miss starts at 50 µs and rises by a sixteenth at most, so agents that seldom missed napped for 100 µs.
- Reads of 7 ms then had no wait at any server. A woken daemon was waiting out the time slice of a thread that polled for jobs. Reads over
  6.5 ms fell from about 700 a second to 90 once those yield (5721e1f), and to 120 with cores of their own. Yielding needs no plan for the cores.

These lost:

- Fewer polling threads. I halved them, and put them back (b11123e). On 25 cores, the p99 of `histories` was 9.6, 8.6, 7.9 and 7.6 ms with 2, 3, 4 and 8.
- Letting requests wait 60 times longer for a batch. It saved 3% of the sends.
- Huge pages for the heaps. The incast's p99 went from 19 to 34 ms.
- Stretching every time, by handing the state machines a slowed clock. I did not build it: shares are judged over one real second, which would
  then be one turn. A 30 s run could not judge them at all.

## Two faults that the quieter cluster showed

**Small shares were 16 to 24% off** in four runs of four, while a tenant's accuracy fell. Reports of waste ride on requests, and a tenant with
25 blocks a second sends few, so they came up to 80 ms late. Sent within 4 ms (60fea98), they gave 5.9 to 8.5% in nine runs. Those flooders'
accuracy falls because they forget their hints after 400 ms with no arrival. I left that as it is.

**One probe's ratio was 12.** At each death, reads at one server waited 250 ms in its scheduler, which is about 85 maps. The first server
with a new map tells its leaseholders, who all ask it for the map. At full rate that would stop a link for over a millisecond. Maps now get an
eighth of the link (d3e2faf). Making agents wait for the controller's copy instead would have slowed a failover for an agent that is cut off from it.

**Still open.** At 60fea98 all five promises held in four runs of six on the slower machine, and shares in all six. At b11123e shares broke in
three runs of eight. I did not trace those, and can't say whether a change between the two caused them, or the lack of processors.
The p99 misses are the first reads of the run, or a probe's reads near the death, by my guess: each new map still holds reads up for 50 to 100 ms, while
520 daemons decode it and renew their leases at full speed.

At 6622968, which no longer asks again for dropped hints, shares held in five runs of five (4.6 to 5.6%). That would explain the flooders' falling
accuracy, but I did not test it apart from the machine. p99 broke once, at 1.60, in the run that moved the fewest blocks.

## The slice

It had missed its rate with all 32 cores polling, and I expected to need more threads. With fewer it did better: on 20 cores,
where each agent gets one thread and 15 jobs share five, it passed at once. Blocks/s in thousands, on 32 cores:

| threads for jobs, and for each agent | polling | host took 2% of the time, four runs | host took 11%, three runs |
|---|---|---|---|
| 11 and 2 | 32 | 462 to 633 | 225 to 285 |
| 15 and 1 | 29 | 508 to 548 | 371 to 406 |
| 8 and 2 | 29 | 587 to 625 | 323 to 498 |

`bench` now leaves an eighth of the cores idle when jobs must share threads anyway (b6d077d). None of these runs kept the
p99 promise: a polling thread that loses its core for milliseconds holds up every read behind it.

With two rivals, an incast and a death added, the rivals got nothing after the death. I blamed hints that a program
abandons, which do drain at only 64 for each 200 ms, and wrote a rule to drop them. It changed nothing, and was not kept.
The fault was in the flooder, which forgot its hints at every step once it had heard nothing for 400 ms (161dccc).
Their shares still miss. Each one-thread agent takes in about 6 Gb/s, so the link is 85% full and the nodes set the shares.

## With rows, and the rebuilt link

At 8063ecf, on 32 cores. [earlier-figures](earlier-figures.md#on-one-machine) has the figures. They are worse than the first release's 9 of 10 and 4 of 5, and I did not mend that.

| worst p99 ratio, each run | |
|---|---|
| The slice | 1.43, 1.44, 1.57, 1.56, 1.42, 1.42, 3.86, 1.39, 1.55, 1.25 |
| With its trouble | 1.52, 1.53, 1.29, 1.59, 1.86, 2.03, 1.49, 7.80, 1.44, 1.72 |
| 520 daemons | 3.61, 3.42, 6.92 |

The slice's worst is most often the flooder's own reads, and its two largest are the probe of all servers. I traced neither. Three runs of the plain
slice a few hours before gave 1.21 to 1.34, and 826,000 to 901,000 blocks/s. `bench` did not yet warm the cluster up then, so those baselines were
slower, but that does not explain the lower rate.

| 520 daemons, one run each | thousand blocks/s | worst p99 ratio |
|---|---|---|
| Before the mends in [simulated-threads.md](simulated-threads.md) | 153 | 5.16 |
| At d92cfae, with fewer echoes, for 15 s | 131 | 145: graph jobs that waited for the failover. The next was 3.51. |
| The same without the 90 jobs that read rows | 191 | 1.50 |
| At 8063ecf, 400 times slower | 135 | 3.04 |

So the jobs of rows make the difference, and fewer echoes showed no gain. On 120 servers a batch is a message for every row or two, and the machine
was idle 10 to 17% of the time with them or without. I expected halving the rate to mend it, if processors were the cause. It did not, but that run moved nearly as many
blocks, so it settles nothing. I stopped at three runs, since ten of ten was already missed.
