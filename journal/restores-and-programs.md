# Private regions after a restore

## The problem

A restore is meant to take named regions back, but a program that outlives it must not read old bytes in its private ones. The agent noted each such region's first write in `/dev/shm`, and each handle carried a term. Missing notes meant that nothing had been written, so an agent in a new container served old bytes.

## The rule

The burden of proof is turned round. After a full stop, a node's private and unpublished regions are deleted, unless its host shows that no restore has undone anything. The proof is one record in `/dev/shm`: the newest term under which the agent has served. A backup stops the controllers, so all that follows it is in terms that it lacks.

The catalog decides in the commit that registers the agent, and deletes by raising one number, so it holds for any count of regions. The notes for each region, the hook on the path of writes and the terms in handles are gone.

| question | choice | why |
|---|---|---|
| Where is a full stop noted? | As a count in the catalog. | The first plan was the map, but only registration reads it, and a new map goes to every daemon. |
| What is the record keyed by? | The folder and the node. | The first plan was the cluster and the node's address. A local cluster takes new ports at each `up`, and would lose its programs' regions each time. |
| Its name? | Partly random. | Another user could take a known name first, and so have the regions deleted at each full stop. |
| A record from another container, some starts ago? | Each has a random id, and counts only if the last start had the same. | Its term is in the backup, though the node has served since. |
| The first start after an upgrade? | It keeps the regions, unless the old notes name a term that the map lacks. | An upgrade is a full stop with no record. The gap of earlier releases stays for their backups alone. |
| When is a term noted? | At registration, and before each map with a new one is used. | The second covers an agent that was left running during a backup, and keeps the term among the 32 that a map lists. |

The price is that a restore now also deletes private regions that nobody wrote after the backup, and that a container without the host's `/dev/shm` loses them at each full stop.

## What the model found

The first version of `spec/restores.pml` failed. An agent registers after a backup, and is killed before it notes the term. The next start has another container's memory, sees no full stop since that registration, and serves. After a restore the first record comes back, with a term that the backup has. So a start now counts for a run only by a second call, made once the term is noted. That is one more commit for each node after a full stop.

## Checks

With a missing record taken for no writes, and terms noted only at registration, `OldState.ARestoreShowsAProgramNoOldBytesIfSharedMemoryWasEmptied` and `NorIfItsAgentRanOnThroughTheBackup` failed.

The fault simulator has no catalog, so tests/controller/histories_test.cpp plays random histories on the real one, and three planted bugs are caught there. At first it missed the model's counterexample, in 2,000 histories. It finds it in 5,000 that kill the agent more often in that window, and mostly restore the latest backup.

A program of 6823144 was also run across the upgrade, once. It kept its private region through the upgrade and a further full stop, and got `FF_NOT_FOUND` after the restore of a backup from before the upgrade.

## What testing found

The term was not enough if a controller was left running during a backup, against the manual. No new term followed that backup, so after its restore a program kept a private region that had been written since
(`OldState.ARestoreShowsAProgramNoOldBytesIfTheControllerRanThroughTheBackup`). The record now holds the epoch of the agent's newest map with its term. Servers that have saved take no write until a later map admits them, and a restored
cluster gives that epoch to a new term, so the rule no longer rests on the controllers' stop. It costs one write to shared memory for each map.

With such backups added, the random histories then failed at seed 2,982. A running controller counts no full stop, so an agent can serve from a second container's memory unchecked, and go back to the first after the restore.
That is not mended. Counting a full stop whenever all servers have restarted would take such containers' private regions after every rolling restart. It takes both departures from the manual, so the first 5,000 histories are as they were,
and 5,000 more leave controllers running, and empty the shared memory but never bring an earlier one back. A planted bug that goes by the term alone is caught there.

## What the larger model found

`spec/restores.pml` then got epochs, and a controller and an agent that can run on through a backup. It catches a record with the term alone, an agent that notes only its first map, and the pair of departures above.

It also failed as the code stood. An agent registers and notes a map, and its second call is held up while the cluster stops for a backup. That call then counted the start for the new run, of which its host had noted nothing.
If the agent is killed at once, the next start can serve from another container's memory unchecked, and after the restore the first record passes. The random histories never put a full stop between the two calls.
The second call now confirms the run in which the start registered, which the catalog keeps with it. `Histories.AStartThatIsConfirmedOnlyAfterAFullStopDoesNotCountAsFollowingIt` failed before that. A third 5,000 histories hold agents up in that way, and catch the old rule as a planted bug.

## Why restoring every host at once stays outside the fault model

The rule works because a program and its host's memory outlive the restore, and the same is true of each other check: a mark, a running server or a newer save is a witness that was not taken back. If every disk and every memory goes back together, the cluster is bit for bit in a state that it once was in, and no rule can act differently the second time. Telling would take a counter outside all hosts, which would then have to be reachable at every start, and never be restored itself. etcd assumes the same of its members' disks. It is also exactly what an operator does to restore a backup, and must work.
