# Slow servers

A batch waits for its slowest server. One that ran a sixth of the time never missed `suspect_ms`, so nothing replaced it and nothing named it.
`SlowServer.ThatRunsASixthOfTheTimeLosesItsShards` was the expected failure that showed this. The hard part is to find such a server and no other,
since a wrong verdict copies a server's whole memory.

All figures are from a shared 32-core machine whose load average was between 50 and 180. The times are of use, and the rates only show the shape.

## What is measured

An agent times each fragment of a read and each renewal of a lease. An answer that takes over 10 ms is *late*. Twice a second the agent reports, for each server,
the mean, the longest wait, and the time in which some late request was waiting. The mean alone would hide stalls, because a stalled job asks nothing more.

| left out | why | the test that fails otherwise |
|---|---|---|
| Time for which the server says that it held the read | A read that waits for a write waits for the backup and for every sharer. Such answers used to say that they had waited 0. | `IsNotOneThatWaitsForASlowNode` |
| Time in which the courier itself did not run | A stalling node would blame whichever server it reads most. | `IsNotTheOneThatASlowNodeReads` |

Writes are not timed, since the agent can't tell which of two servers and many sharers held one up.
A sealed read goes to the other copy after 10 ms, so the courier remembers it and times the answer that comes too late.

Renewals alone were measured first. They named a stalling server in 3.4 s, but one behind 10 Mb/s in 4.6 and 4.9 s. With the reads timed too, that took 3.3 s.

## The verdict

Each node compares the servers that it asked, so a slow node sees no outlier. An outlier has four times the others' longest wait (40 ms at least) and late time,
or eight times their mean (10 ms at least). A round is bad if most nodes see that, and one of them waited a fifth of the time. Six bad rounds convict, and a good one undoes two.
A server is excused as busy if its link is half full, or if it does more than every prompt server and over a quarter of the most that any has lately done.

Who "the others" are mattered most. To imitate a cluster that is slow throughout, each of four servers was stopped at random, for 20 to 100 ms on average and
a fifth to a half of the time. Each row is six trials of 80 s. A bad round adds 4 to the blame, and 24 convicts.

| compared with | rounds with any blame | highest blame |
|---|---|---|
| The median server in this round (a somewhat different mix of trials) | 871 | 16 |
| The same, or its average over recent rounds if that is worse | 383 | 14 |
| The same with the worst server, leaving out the quarter that may be slow | 16 | 4 |

None moved anything, but the first two came too close for a cluster that runs for months. The price of the last is that nobody is named if more than a quarter are slow.
Busy loops were a poor imitation: 24 of them on the cluster's two cores slowed the job over a hundredfold, and made next to no answer late.

### A server whose queue holds up its heartbeats

In `drill faults --case slow`, the throttled server was first named after 5.1, 5.7 and 8.1 s. It was marked down, lost its work, looked sound, and got work again.
Counting rounds double while it was down, and ignoring good rounds while it led no shard, gave 1.7 to 2.3 s. But `IsFoundThoughItsQueueGetsItMarkedDown` failed with that rule,
and repeated short pauses could have added up under it. Now, for three seconds after a server was down, good rounds count little, and so does a first bad round.
Each bad round that follows another counts for half of a conviction. A pause gives all its late answers at once, and a narrow link keeps giving them.

## The move, and the way back

The move is the drain's: the sound copy leads, a new backup fills, and the slow copy stays as a base. So reads and writes leave with one map, before any block is copied,
and the Spin model needs no new step. Marking the server down instead would have left shards with one copy wherever room or racks are short.

A server with no work looks sound, so a controller sends it checkups that grow to 512 KiB, and the same to a peer. With short ones only, a throttled server got its work back
while it was still throttled (`GetsWorkBackOnlyOnceItIsSound`).

At first nine checkups in ten had to be prompt, and in one run of the drill a cured server had no work after a minute. That run's logs were not kept. In three more on an overloaded machine,
2 to 14 of a cured server's last 100 checkups were late, which would explain it. Three in four are now enough, and all three runs gave the work back, in 16 to 25 s.

## Results

Eight servers, and one job with batches of 256 blocks. The server was stopped for 100 ms in every 120, or `tc` held its port to 10 Mb/s.

| fault | job | batches a second: before | slowed | after | named after, s |
|---|---|---|---|---|---|
| stalls | reads | 71 | 17 to 24 | 90 to 145 | 3.3 |
| stalls | sealed reads | 71 | 90 | 93 to 134 | 3.0 |
| stalls | writes | 79 | 13 to 23 | not measured | 8.8 |
| 10 Mb/s | reads | 95 | 10 to 12 | 76 to 137 | 3.4 |
| 10 Mb/s | sealed reads | 107 | 73 to 136 | 78 to 149 | 3.7 |
| 10 Mb/s | writes | 88 | 5 | 81 to 102 | 3.4 |

In two runs of the drill, the stalling server was named after 3.7 and 3.8 s, and the throttled one after 2.1 and 2.3 s. Two seconds later the jobs had 92% of their rate or more.

## What is left

- Noise delays a verdict. With three drills at once and a load average of 171, naming took 2.9 to 17 s.
- The 8.8 s misses the 5 that were wanted. An earlier run took 3.3. A lone writer's only samples are its renewals, 125 ms apart, and these stalls were nearly in step with them.
  The simulator shows that this can hide stalls: `ThatStallsInStepWithALoneWritersRenewalsIsFound`. Uneven renewals should end it.
- Checkups take the controller's path. The `tc` filter spared that, so the server passed them while it was throttled. It then gets its work back, and only the doubling wait limits the harm.
- 100 Mb/s under this one job was not named, and cost writes a quarter of their rate.
