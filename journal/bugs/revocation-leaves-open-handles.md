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

**What remains.** An agent that is paused, dead or hears nobody who knows can't act. Bytes that are in a program's own memory, such as a mapping's resident pages, can't be taken back.
So its jobs go on reading cached blocks of a sealed region that is deleted or revoked: the expected failure `CutOffTest.CachedSealedBlocksEndWhileTheirAgentIsPaused`. The bytes are that version's own.
A program that hears nothing can't tell a deletion from an outage, so either its reads or the deletion must fail.

| option | outcome |
|---|---|
| A delete fails in doubt unless each node that holds the region confirms (5c683eb, reverted) | The answer is true, but with one agent paused the test's delete retried for most of a minute and failed. A dead host would do that to every region that it had open. |
| A lease on sealed hits | Not built. It ends the promise that they outlast an agent's crash, and would stop them in any outage. |
