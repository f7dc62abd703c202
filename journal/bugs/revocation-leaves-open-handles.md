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

**An agent that is paused, dead or cut off** could not act, so its jobs went on reading cached sealed blocks for any time, and a server that was cut off with it served them more.
A program that hears nothing can't tell a deletion from an outage, so either its reads or the deletion must fail. Its reads now do, after 5 s.

The node has a *clearance*, a time in the table of leases that every hit and every request needs. The agent puts it off when half of the servers have granted it a lease, which they do only if
it has their map, and the jobs' rights have been checked as of that map. If too few answer it asks a controller, which reads etcd. So it outlasts an outage of the controllers, or of the servers, but not of both.
A revocation now waits for the map to spread as a deletion does, and fails in doubt if a node and enough servers to clear it are out of reach. A deletion also waits out the clearance of a silent node that had the region open.

| option | outcome |
|---|---|
| A delete fails in doubt unless each node that holds the region confirms (5c683eb, reverted) | The answer is true, but with one agent paused the test's delete retried for most of a minute and failed. A dead host would do that to every region that it had open. |
| The shards' own leases on sealed hits | Not built. Sealed readers would wait 287 ms for a paused server, and not 10. |
| The agent's mere pulse | Not built. It ends nothing on a node that is cut off. |
| Word from any one daemon | Not built. A host that is cut off often has a server and a controller of its own. |
| Word from a controller alone | Not built. Open regions must outlast the controllers. |

The tests are `CachedSealedBlocksEndWhileTheirAgentIsPaused`, which was an expected failure, `RevocationsAndDeletionsEndCachedBlocksWhileTheirAgentIsDead`, `AServerThatIsCutOffWithANodeStopsServingARevokedJob` and
`ARevocationDoesNotSucceedWhileANodeAndItsServersCanGoOnWithoutIt`. `CachedSealedBlocksOutlastTheControllersOrTheServers` guards what must go on working.

Its cost is availability. Cached sealed blocks outlast their agent by 4 to 5 s, where they lasted until the next one. A node serves nothing from 5 s after it has lost both the controllers and more than half of the servers, or has heard of a revocation
and can't ask what it means, as when all controllers die just after one. A node that has only sealed regions open now asks each server for a lease twice a second, so a failover can wait a lease for it if it is paused. A hit has one more load, and a busy thread one more system call in each 50 ms.

Independent testing of the catalog found two more ways at the same time, and the same change ends both. A node with only sealed regions open asked no server anything, so without the controllers it never heard of a revocation:
`ARevocationReachesANodeThatHasOnlySealedRegionsOpen`. And a controller that had just started knew of no agent to wait for, so a delete returned before a healthy node had it: `ADeletionWaitsForANodeThatANewControllerHasNotHeardYet`.

**The fix's own bug**, found by independent testing of it. The controller counted the servers of the newest map, and a node that is cut off counts those of its own. After a server was added or drained, the commands succeeded while the node
read on. The catalog now keeps each earlier set until more than half of its servers have a later map, and the commands check them all: `AnAddedServerDoesNotHideThatANodeCanGoOnWithHalfOfTheOldOnes`. Working the old sets out from the ids would miss a drain
that was cancelled, and counting drained servers for ever would make an old cluster need its controllers.

**What remains.** Bytes that are in a program's own memory, such as a mapping's resident pages, can't be taken back. A node that is cut off with half of the servers sees just what it would if all controllers were down, so it goes on, and the command says so.
