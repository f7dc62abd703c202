# A backup stayed damaged while `status` was clean

**Found by** independent testing of replication, in three ways. In each, one crash then lost blocks that had had a sound copy.

| how it showed | cause | fix |
|---|---|---|
| `status` had no degraded shard just after a start from a cut-off file. | The controllers never heard of damage. | Heartbeats name the shards that await a sound copy, and those count as degraded. `cluster up` waits for them. |
| Rows were updated while a backup was mended. | It patched a block that it knew to be damaged, and so outranked the sound copy on its way. | It reports those patches as missed, and gets the block whole. |
| A primary was mended from a third server just after its restart. | It could not replicate while it waited out a lease, and never tried again. | It asks for no copy, and frees no server, until then. |

The change that made reads wait for a server that is down also made a primary hold back all whole blocks to its backup meanwhile. That was seen in review, and they wait only for servers that are up.

**Test.** `Mending.*` in the simulator, each of which failed without its fix, and `RoomStatusTest.ACopyThatIsStillBeingMendedIsDegraded`.

**Cost.** One byte for each shard in a heartbeat. Mending a primary begins a lease after its restart.
