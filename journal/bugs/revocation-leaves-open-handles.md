# A revocation or a new credential did not cut off running jobs

**Found by.** The developers. The manual admitted it.

**How it showed.** A tenant whose grant was revoked, or whose credential was replaced, went on reading and writing for as long as it kept its handles.

**Cause.** Rights were checked only at attaching and opening.

**Fix.** The catalog counts revocations, and the map carries the count. When it changes, the agent's `Warden` asks what each attached credential still
allows, and [bars](read-after-own-delete-gives-data.md) the rest (25074e1). A digest of the grants would have needed the same hash in every
controller, and polling would cost 400 calls a second for nothing. There are two races with an open. One that was decided before the revocation and
arrives after the check makes the check run again. One that was granted anew is spared by its time, which is kept for reading and for writing apart:
with one time, a tenant could keep its write access by opening the region for reading over and over.

**Test.** `ARevocationEndsTheHandlesOfEveryVersionAndNoOthers`, `AGrantThatIsNarrowedEndsWritesHoweverOftenTheRegionIsOpened` and
`ANewCredentialEndsTheJobsOfTheOldOneAlsoOnAPausedNode`, in tests/control/cut_off_test.cpp. They were written first, and failed.

**Cost.** Each revocation costs a map, and one call for each credential on each node. A new credential now ends the tenant's running jobs.

**A node that reaches only the servers** heard the new count, could not ask what it meant, and let a revoked job read and write for as long as that lasted. A server now passes the
question on. Failing closed would have stopped every granted job. The test is `PartitionTest.ARevocationReachesANodeThatHearsOnlyTheServers`.

**An agent that is paused or dead** could not act, so its jobs went on reading cached sealed blocks for any time. A running agent now keeps putting off its *vigil*, a time in the table of leases, and programs take no sealed hit after that.
A deletion waits out the vigil of a silent node that had the region open. The tests are `CachedSealedBlocksEndWhileTheirAgentIsPaused`, which was an expected failure, and `RevocationsAndDeletionsEndCachedBlocksWhileTheirAgentIsDead`.
`CachedSealedBlocksOutlastEveryDaemonButTheirAgent` guards what must go on working. The cost: cached sealed blocks outlast their agent by under 5 s, where they lasted until the next one, and such a delete takes 5 s. A hit has one more test, and a busy thread one more system call in each 50 ms.

**Two more ways**, found by independent testing of the catalog. A node with only sealed regions open asked no server anything, so without the controllers it never heard of a revocation. It now asks each for a lease twice a second, so a failover can wait a lease for it if it is paused:
`ARevocationReachesANodeThatHasOnlySealedRegionsOpen`. And a controller that had just started knew of no agent to wait for, so a delete returned before a healthy node had it. It now waits for the nodes that hold the region: `ADeletionWaitsForANodeThatANewControllerHasNotHeardYet` pauses the agent, and `ADeletionWaitsForARunningNodeThatHasYetToDialANewController` leaves it running.

**A node that is cut off with servers.** A revocation now waits for its map to spread, as a deletion does, and fails in doubt if the node and a shard's servers are out of reach, or any server for sealed regions:
`ARevocationDoesNotSucceedWhileANodeAndItsServersCanGoOnWithoutIt` and `AnAddedServerDoesNotHideThatANodeCanGoOnWithAnOldOne`.

**What remains.** A running agent that can't learn of a change goes on serving: the expected failure `ANodeThatIsCutOffWithAServerStopsServingARevokedJob`. It can't tell a revocation from an outage, in which open regions must work.
So does one that is cut off alone, but [the command now says so](command-succeeds-while-a-node-reads-on.md). Bytes that are in a program's own memory, such as a mapping's resident pages, can't be taken back.

| option | outcome |
|---|---|
| A delete fails in doubt unless each node that holds the region confirms (5c683eb, reverted) | The answer is true, but with one agent paused the test's delete retried for most of a minute and failed. A dead host would do that to every region that it had open. |
| A *clearance*: a node serves nothing from 5 s after half of the servers, or a controller, last showed its map and its jobs' rights to be current (4117cef, taken out) | It ended every such read, but independent testing found six faults in it within half an hour. Twelve revocations a second, a hung controller with long timing, and a long lease each stopped bystanders, and the first two ended programs under `run`. So did 7 of 10 outages that came just after a revocation. An added server, and a firewall that refuses, hid a node that read on. |
| The same, counting the servers of earlier maps (b223f4e, taken out) | It mended the added server. |
| The same, stretched with the timing and sparing private regions (8864de5, taken out, not tested) | A node that has heard of a revocation and can't ask whose it is must still stop every tenant. That breaks the promise for outages, which is worse than the bug: a tenant could have copied what it had cached. |
| The map names the tenants that lost a right | Not built. It would spare bystanders of a known revocation, but changes the wire, and a node that hears nothing must still stop all or none. |
| The shards' own leases on sealed hits | Not built. Sealed readers would wait 287 ms for a paused server, and not 10. |

**Since then** [counts in the map, and a permit to serve](../ending-rights.md), have replaced all of this.
