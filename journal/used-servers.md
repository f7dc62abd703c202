# A node dials only the servers that it uses

**Problem.** A node that opened any region dialled every server, and with a writable one renewed a lease with each, though a region lies in one [group](groups.md) of 8.
At Tarnwell's size that was 192,000 connections, and attaching 900 jobs on one machine took 9 s and made 18 healthy servers look dead.

## The design

The agent counts its open regions by band, and works the servers out from the map. [server_links.cpp](../src/agent/server_links.cpp) has the rules. No message changed, and no rule that the models check.

| question | chosen | why not the other |
|---|---|---|
| When is a server dialled? | When a region is opened | At the first read, that read would wait for a handshake and a lease. |
| By shard or by band? | By band | A band's shards are spread over its whole group, so a failover's new backup is mostly dialled already. |
| `all_until`, by which hits skip the leases of single shards | It covers the servers of the open writable regions | Over all servers it would never hold. It is lowered before a program can learn of a region, a growth or a move. |
| Votes for a permit | From the servers in use, and from all once half of the permit is gone | Every node would dial every server whenever a controller was 0.1 s late. |
| A server that doesn't answer | The others are asked only if half of those in use are silent too | Each death would have every node dial every server. Never asking would get a cut-off node's servers blamed, since the controllers count against all. |
| Closing a link | It ends no term | No open region has a block there. An ended term would put all of the node's cached rows on the slower check. |

My first test for "the others answer" was that they owe no answer at all. Renewals fall due together with that check, so some were always on their way, and one cut path made the node dial everybody.

## What is left

- In a long silence of the controllers every node still dials every server, with a link and no lines. A majority would do.
- The first read from a relay now waits for a handshake.
- The simulator's random trials have one band, so only the scripted `UsedServers` tests and Tarnwell's scenario have servers that a node doesn't use.

## Figures

`control_load 40 133 300 3 1` on 11 cores attached its jobs in 475 ms, with no server suspected. It was not run at full size, nor before the change.
In a simulated quarter of Tarnwell, which has three groups, the busiest daemon sent 180 messages a second for leases and heartbeats, where it had sent 599.
