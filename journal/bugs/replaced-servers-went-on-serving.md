# Replaced servers went on serving a node that was cut off with them

**Found by** independent testing with a network namespace for each daemon.

**How it showed.** Two servers of four were cut off with one node. They were forgotten, or their addresses moved to empty successors. Ten seconds after
another node had rewritten the region, the first read old bytes in 4 of 32 blocks, and 4 of its writes were acknowledged and lost.

**Cause.** A reset, and a merge of a shard with no backup, only waited out one lease, which ends nothing while the old servers grant new ones. An address or
an operator's word was taken as proof that they had ended. The same word took them out of the voters, so a revocation could return while the node served on.

**Fix.** The map has a number, `in_force`, and no server of such a shard is fenced until it covers the change. The controller raises it when every node has confirmed
the map or lost its permit. Only a successor in the same folder now takes over a vote. A permit needs more than half of the voters, so that half of them can end it.
The first attempt left it to each reader to look at the permit, and 6 of 574 simulated trials failed. The agent now shows no lease that outlasts its permit.
Then 6 of 2,191 failed, in which the node wrote a region that was made after the reset, and so read as zeros. The catalog now refuses that node.

| option | outcome |
|---|---|
| Keep permits from half of the voters | With two servers of four, or one of two, dead beside one dead node, shards and revocations would wait for ever. |
| Believe `forget`, and distrust only addresses | An operator can't tell a paused or cut-off server from a dead one either. |
| Permits from a majority | Chosen. |

**Test.** `ReplacedServers.*` and `Rights.ServersThatWereReplacedElsewhereCountUntilEveryNodeHasHeard`. The simulator's disaster now leaves the old servers running,
and `spec/permits.pml` has the case as `REPLACED`. Each catches a planted bug.

**Cost.** With no controller, a node that reaches exactly half of the servers stops serving after 5 s. A reset waits 5 s if a node is silent. If most servers were
replaced without their folders, it waits until that node is heard, since nothing else can show that they have stopped. The wire's version is 7.
