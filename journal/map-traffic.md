# The controller's traffic

**The problem.** The main job failed on 255 machines with 0.6.0. The controller made six maps a second, sent each whole (66 KB) to 254 daemons however many were unsent, and in the end suspected 104 live servers at once.
`ControlTraffic.AFailoverDoesNotWaitBehindEarlierMaps` reproduces the queue: 96 simulated daemons, a controller on 0.1 Gb/s, and 20 maps a second for two seconds.

| simulated | bytes sent | from a death until every node knows |
|---|---|---|
| Whole maps, as in 0.6.0 | 93 MB | 5.6 s |
| Deltas | under 2 MB | under 0.1 s |
| Deltas of 36 KB each, which the link can't carry, through windows | | under 0.5 s |

The last two rows are the tests' bounds. `planted_bugs.toml` takes each rule below out by itself, and a test then fails.

## What is sent

| question | rejected, on paper | built |
|---|---|---|
| What does a delta start from? | A history of old maps, at 430 KB each on every daemon. A chain of steps, which a daemon that is behind must take one by one. | The epoch in which each field and element last changed. One pass gives the delta from any epoch, and a new field of the map needs no code. |
| What if the receiver has another map than the sender thinks? | Trusting its epoch and term. A controller skips maps, and so misses a change that was undone. | A digest of the result. A receiver that arrives elsewhere asks for the whole. |
| How does the controller know what has arrived? | The epoch in heartbeats, which stands still when a daemon refuses a map. | A ping behind the bytes. It covers seals, deletions and news of names too, which were sent again for each heartbeat until they were confirmed. |
| Is a window for each daemon enough? | With only that, one whole map each is 17 MB in the link's queue, ahead of permits and of TCP's acknowledgements. | A common one of 1 MiB as well. Any later answer shows that the earlier bytes have left, so dead daemons need no timer. |

A death among 120 servers is under a fortieth of the map. On one machine a map still takes 59 ms to reach 400 agents, as whole ones did: that time is the agents' own work on it.

## What made six maps a second

The old log shows chains of 50 to 70 maps after each suspicion, one for every few finished fills. Fills and moves now share a map, at one for each 2 ms and daemon. The last fill and any merge don't wait.
A finished fill that waits must not be forgotten, or a second failure would reset a shard that has a full copy. So every other map takes the waiting ones along, also those of a server that has fallen silent.

The log didn't say why servers were suspected, and I guessed at late heartbeats. With the reason in the log, the first run on 255 machines showed that **only 4 of 90 suspicions were for silence.**

| reason | count | cause | remedy |
|---|---|---|---|
| Slow | 56 | Five machines really were slow, and only one could be out. The one that was out stopped being a candidate until it had seen the map, so the next was taken, and so on. | One for each group. It keeps its place through its neighbours' hiccups. |
| A complaint | 19, and probably the 11 that had no reason left when the map was logged | One agent's path stalled for 0.4 s, and the server was out for 0.1 to 0.6 s. | After two such false alarms, a few daemons' complaints must stand for three leases. A quiet network keeps the quick failover. |

Waiting longer for every lone complaint was rejected, since a cut from one node would then always take 2 s in place of 0.5.
At first "a few" was three in any cluster. The promise check then cut one of four servers from all its peers on a busy host: it was taken out after 1.9 s, and 273 reads and writes timed out.
So it is one for each eight servers, and a cluster of under eight never waits.

That run also showed a second flood. The controller sent and received 10 to 25 MB a second, and maps and catalog news were 0.5 MB of that. The rest can only have been long [checkups](slow-servers.md), since on these machines every heartbeat is late.
That was with twelve examinations at once at most. 0.6.0 had no limit, which probably explains why it collapsed at a time when it was making only one or two maps a second. Long ones now take 3% of a link.
At first that made a cured server wait longer, since the wait for a turn counts neither for it nor against. So a series that shows nothing is followed by a rest.

## When most servers are late

0.6.0 waited 3 s, and then believed its ears if it heard any server at all. Two kinds of evidence now start that wait again: most of those that it does hear are late too, or agents hold leases from the late ones.
Never suspecting a majority was rejected, since the rest could then not go on after a real loss. Asking servers to probe each other, as in SWIM, would also cover an idle cluster, and was not built: there a wrong verdict costs only copying, and the controller recovers from it by itself.

## Placement

A tenant's first region is often tiny, and its later ones follow it. So tenants that arrived together all chose the emptiest group. Each now counts as of average size at least. On 255 machines a group then had 6 to 8 of the 104 tenants, where it had 5 to 9.
Choosing by measured heat, and counting threads' time as heat, were not built: tenants that start together have no load yet when they are placed.

## A million files

`catalog_load 4 250000 900` ran once, on one machine at a load of 60 to 130, so its rates are low. With 860,000 files etcd's database took 260 MB, and its process 1.1 GB more, most of it presumably the last 10,000 to 15,000 commits.
It is now told to keep 5,000 to 6,000. That was not measured again. `docs/scale.md` at c5affe9c has the rest.

## The questions for separate machines

The simulator has no TCP, no shared cores and no stalling machines.

1. Does the job now finish at full size, and what does each suspicion then come from? 87 machines did not collapse, so no smaller cluster answers that. [It finishes](where-the-time-goes.md#255-separate-virtual-machines-in-070).
2. Do 1,300 daemons, 2.5 times Tarnwell's, start, attach their jobs and fail over with three controllers, and are clients' answers right under kills and partitions? 520 already overload one machine.

### 1,304 daemons on 208 machines

There were 300 servers, three to a machine of 2 cores, and 1,004 agents, ten to such a machine but for four busy ones. Each controller shared 4 cores with an etcd member, over TLS, behind 1.5 Gb/s. Timeouts were the defaults.
The machines' hosts stole up to 18% of a controller's processor time, and the tunnels of this network took about one core there. 34 agents ran [the promise check's](../tools/promise_check/README.md) clients, in one group of 9 servers.
The faults were a kill, a split of 8 s with 48 servers, 110 agents and a controller on one side, a cut of one controller from 270 servers for 10 s, and a pause of 3 s. Each build ran once.

| | with the changes above | and with those below |
|---|---|---|
| From starting the daemons to a first map | 5 s | |
| 2,250 `put`s of one tenant at once: regions not made, and the last ended after | 749, 26 s | **343, 21 s** |
| Recorded reads and writes, in millions | 10.1 | 9.2 |
| Wrong answers, lost writes, missed deadlines | none | none |
| Servers suspected for silence around the controller's cut | 3 | 1 |
| Suspicions from complaints, after the split | 104 | 2 |
| Recovery | **no**: two minutes later 30 agents' clients were still timing out | yes |
| No call fails with one server's fault, or after the faults | **no** | **no** |

- **A node that was behind kept itself there.** It asked all 300 servers for votes four times a second, and probed all 300 twenty times a second, which filled its host. Its complaints then took out one server after another.
  It now asks 250 a second, and probes 16. An agent that misses more than three servers is not believed, since taking out one would not help it.
- **A busy controller looked dead.** Beyond 256 calls it accepted no connection, so callers went on to the others, whose commits void each other. It now takes 4,096, and its challenge says how long the queue is.
- **A wrong guess:** that looking up each node's link by a search of all links took half a core. `top` had shown the process's total on its first thread's line. The search is gone anyway.

**What stands in the way.** Of 7.4 million recorded entries 0.1% failed, some with no fault in force. Those that the checker printed were all `FF_UNAVAILABLE` after their 2 s, as when no controller answers. A commit took 36 to 54 ms on average, each controller's etcd timed out several times a minute, and all three controllers were committing.
Each controller takes 8,000 heartbeats a second, which cost 0.5 to 0.7 of a core here and 0.15 at 520 daemons on one machine. Next I would let one controller commit for all while it is sound, and put etcd on machines of its own.
Three controllers also judge a slow server separately, and overrule each other with doubling waits, so one was out ten times in four minutes.
