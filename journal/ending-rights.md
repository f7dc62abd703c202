# Ending rights without asking

**The problem.** The map carried one count of revocations. An agent that saw it change asked the catalog whose rights had ended, and served on until it had the answer. Its 5 s limit on sealed hits was renewed by the agent itself, so it showed that the agent ran, and not that it had heard.
Four known issues came of that. With one controller hung and a node that reached only the servers, `region revoke` succeeded and the job wrote on for [6 s a server](bugs/revocation-by-servers-waits-for-each-server.md).
A node that was cut off served its cache for ever, and the command tried to find that out by how a connection to its admin port failed.

**The rule** is in [catalog.md](../docs/design/catalog.md#taking-rights-away). Rights carry the tenant's count of losses, and the map ends them. Serving needs a permit that only a current map renews.
[An earlier lease of this kind](bugs/revocation-leaves-open-handles.md) was taken out because it stopped every tenant of a node while the agent asked, and because an added server hid a node. Now only the loser's granted handles wait, and changes of the voters are tracked.

## Choices

These were reasoned, and only the chosen ones were built.

| question | options | choice |
|---|---|---|
| How may the voters change? | One server at a time, as in Raft. Or keep the old set until it has seen the change. | The second. An agent needs only *half* of its set, so that one of two servers is enough, and then single steps do not overlap: with A and B voting and C added, A renews an old map while B and C put the new one in force. `spec/permits.pml` finds that without `PAST_VOTERS`. |
| Who votes? | Ids, or incarnations. | Incarnations. An id can be started elsewhere while its old process serves a node beyond a partition. A successor inherits the vote only if it has the saved data or the address. |
| What of a host that is switched off? | Wait 5 s in every command for ever. Have a clean stop say so. List silent nodes in the map. | The list. With 400 nodes some host is always off, and a crash says nothing. The price is that a node that returns after 30 s needs a controller before it serves. Servers report whom they lease to, so that a node which has only lost the controllers is never listed. |
| Where do calls wait? | In a queue at the agent's entrance, or where they already wait for a lease. | The second: it has their deadlines, cancelling and retries already. It takes a check in six places, so the simulation tries blocks, pieces, hints and writes. |
| Which publications wait? | All that may replace, as before. | Only those that end handles. A sealed version stays with its readers, so a silent node does not slow those who publish one. |

Leaving a call alone because it began before the command was not enough for writes: an owner who revokes and then repairs its data would be overwritten. So a write expires at the server with its permit, and a node confirms no map while a forbidden write is pending.

## What went wrong on the way

- A permit could be revived by a timer that counted old votes, and nothing then retried the calls that waited. A write that began as a cut healed timed out after 10 s. `Rights.ANodeThatIsGoneIsWaitedForOnlyAtFirst` found it. Only a message revives a permit now.
- The simulated cluster counted as founded once its agents had a map, a round trip before their permits. Two tests of the link lost their first hints.
- The library had two ways to a cached block that never looked at the old limit: collecting a group, and watching for a prefetch. Both do now.
- The first Spin model had a timer for each vote, and took 15 million states and 57 s. With one renewal at a time it has 0.9 million, and all 16 runs take 5 s on four cores.
- A new agent confirmed the map at once, though programs read a crashed one's cache for up to 50 ms after its successor listens. `CutOffTest.ADeletionThatTheNextAgentConfirmsEndsTheDeadAgentsCachedBlocks` failed in all three of its rounds. The agent now listens first, and waits that out.

## Checks

Each of the model's 14 rules causes a violation when it is taken out. `Rights.NothingIsServedOnceItsCommandHasReturned` runs 100 seeds of partitions, pauses, drains and added servers, with clocks 1% off, in about 2 s.
Eleven planted bugs are caught by `Rights.*`. Two were missed at first, a write that outlasts its permit and a suspended handle that keeps its pieces, and each got a scripted test.
The expected failures of `CutOffTest` and `UnaskedTest` are plain tests now. Tests of the knocking went with it.

## Costs

A hit does what it did: one flag, refreshed every 50 ms. It was not timed again. A controller answers each agent's heartbeat, twice a second, and the map has a few bytes for each tenant and server.
While an agent is paused or has crashed, and for its first 35 s, each deletion and revocation takes 5 s. On a loaded machine with 3 servers and 2 nodes, one run each, `region delete` took 68 ms, then 5,044 ms with an agent paused, and 37 ms after 38 s of that pause. The continued agent served a `get` in 44 ms.
Before, the wait came only if the node had the sealed region open.
Each lost grant drops its tenant's cached rows of other granted regions, and the blocks that a sweep reaches before they are opened again.

## What testing found

Each trial had real daemons in their own network namespaces: two agents, three controllers with etcd, and two to five servers. Eight programs on one node read cached blocks, cached rows, prefetched blocks and replaced versions, and wrote blocks and rows.
Eight commands then ran at once: a revocation, a narrowed grant, a removed tenant, a new credential, two deletions, a replacing `put` and `ff_delete`. No call that began after its command had returned was allowed to succeed. A bystander ran on each node.

In the first 26 trials the agent was paused, killed, stopped, restarted, silent for 38 s, or cut off: alone, with a server, with a controller and its etcd member, or from the controllers while one hung.
Others restarted the controllers during the commands, drained, forgot or added servers, or revoked and deleted in a loop. 25 held.
Bystanders lost no call in a minute without controllers, nor in a minute without etcd and one of three servers. With no controller and one of two servers, they read their sealed region.

**A successor that came and went.** The programs were paused, and their agent was killed. The next one confirmed the commands in 0.4 s, and was killed too. The programs then read revoked and deleted sealed blocks for 2.8 s, since they looked only for an agent that was listening just then.
They now compare the socket's file with the one to which they connected. `CutOffTest.ADeletionEndsCachedBlocksThoughTheAgentThatConfirmedItHasDied` failed without that.

**A stopped agent cost each deletion 5 s.** Seconds for `region delete` on a local cluster with three nodes. A replacing `put` and `ff_delete` were much the same.

| one agent is | before permits | with the list of absences alone | now |
|---|---|---|---|
| stopped cleanly | 0.07 | 5.05 | 0.07 |
| killed over 5 s ago | 0.07 | 5.05 | 0.04 |

With one of two servers gone as well, no node is ever listed as absent, so the commands failed until that server was forgotten. So the catalog records an agent's end. The agent says so itself as it stops, which makes a stop 0.1 s longer, and a controller does for a crash that its host's lock file proves.
A word in the heartbeat was the other choice, but a controller's restart would have lost it. A crash on another host still costs 5 s for 35 s, since it can't be told from a partition.

After both changes, 20 more trials of these kinds held, four of them with two partitions for each agent.

**A dying agent was taken for its successor.** The agent now opens its listener earlier, and a killed one can hang up on its programs before that closes. `ff_delete` then gave up while a controller might still have had the call: 6 times in 40, against none before permits.

**Left as it is.** A node that reaches servers but no controller confirms nothing and is never absent, so commands take 5 s for as long as that lasts. An agent that was paused for 38 s, and continued with every controller down, served no shared or sealed region until one was back.
