# Waiting for a server, and giving it up

## The problem

Three faults had one cause: the cluster guessed that it could do without a server that it did not hear.

| fault | the guess | how it showed |
|---|---|---|
| etcd and two servers' hosts are restored from a backup, and the third server stays off | Saved data on two hosts proves that etcd is current | The region gave the bytes from before its last write. |
| A shard's last copy is started empty at another address, while the old process runs cut off with a node | An address that can't be reached has no process | The shard was reset and written, and that node read the old block from its cache for as long as the cut lasted. |
| The site loses power, and one of six hosts doesn't boot | None: here the cluster did wait | It waited for ever. `drain` needs a commit, and no other command gave a server up. |

The first two were expected failures among the tests. The third shows why the guesses were made: a wait with no way out is an outage. So the
rules became strict, and `fairfetch forget` became the way out of all of them.

## After a full stop

A controller that has just started commits nothing until it has heard every server that holds a copy (`src/controller/roll_call.h`). One holder that still runs as the
incarnation that the map names is enough, so a controller's own restart waits for one heartbeat.

These options were weighed by their counterexamples, and only the last was built.

| option | why not |
|---|---|
| Saved data on two hosts, or on a majority | Any number of hosts can be restored. The one that wasn't is the only witness. |
| Every server in the map | A drained server that has been switched off would stop every later start. |
| Primaries and backups, as before | With two servers and one down, that one is only a base. It can come back, take writes, and be the only witness after a restore of the other. |
| Primaries, backups and bases | Chosen. |

A process with another cluster's data used to count as an answer. It knows nothing of this cluster's disk, and no longer does.

The rule is a class that both the real store and the simulator's hold. It is not in the controller's state machine, because changes to the catalog don't pass through that,
and they too could take an old etcd past the evidence against it.

## What forgetting does

The command only sets a flag in the map. The controller's next map takes the server for gone, exactly as if its id had joined again empty.

- Making the whole transition in the operator's commit was the other choice. That commit must be possible during the wait, and `forget 2` while server 3 is still missing would then
  move shards on an etcd that may be old. It also has no reports of room to place copies by. A flag does no such harm: server 3 can still disprove the etcd, since the map doesn't know of its last join.
- The map then names incarnation 0 for the id. Keeping the incarnation would let a process that was only paused come back as a member, and a member wipes a shard that has been reset: the only copy of the lost blocks.
  As no member it keeps them, and gives them back after a restart, by the code that already does so for late disks.
- That needed two corrections, since 0 also means "resumes nothing". An empty successor would have counted as resuming incarnation 0, and a woken process that had started empty would have counted as not replaced.
- A reset used to keep its primary, because the primary's successor had just joined. A forgotten one has no successor, so the least loaded server that is heard takes its place. With none heard, the flag waits.

## Which successors wait

The first plan was to hold back only a join that would reset a shard. Working through the leases showed two gaps.

1. A shard that has been without a backup merges once its primary is gone, after waiting out one lease. That wait is as useless as a reset's if the old primary still renews the lease.
   Spin finds the stale read with two servers and three changes (`WITHOUT_WITHHOLDING_FOR_MERGES`).
2. The reset can come later, when a base goes, and by then the map has forgotten where the primary's successor came from.

Every configuration that an agent can still be using has the present primary in it. So the rule is about the server and not the transition: a successor that comes empty at another address waits while its
predecessor has part of a shard with no other full copy. The predecessor is suspected meanwhile, since the successor's heartbeats would otherwise keep it up and its other shards from failing over.
If a merge can finish, it does, and the successor is then admitted with no operator.

`cluster up` takes new ports each time, so after a reboot all its servers look moved. It gives the word itself, because each new process holds the lock that its predecessor held for life.

## What went wrong on the way

- `cluster up` waited 60 s for a server that had been forgotten while paused and had woken, and then failed. No test had covered it. It now restarts such a server.
- With every server dead, `status` gave no count of unavailable shards and did not name the command, since a controller that hears nobody claims nothing. It now gives both, by its own hearing.
- A test that faked a partition by a new secret for the controller and two of three servers stopped working: to the controller that is a full stop, with one server missing.
- The first rule to be taken out of the model, the wipe at a reset, gave no violation in 23 million states with one write. A stale block on the new primary should take two. The loss mark on a new primary took its place.

## The model of the wait

The wait did not fit `spec/reconfiguration.pml`, which has no restores, so it has a model of its own: `spec/roll_call.pml`. That holds with three maps (330,000 states), and did once with four (3 million).
It fails if a majority is enough, if bases are not waited for, if another cluster's data counts as an answer, if etcd is not read again after the last answer,
and if only epochs are compared, since `forget` raises those.

It also made the assumption more exact, in two ways.

- A witness must have joined since the backup. A server that stayed off has the same disk as one that was restored.
- Every server must stop for the backup, as the manual says. One that runs on, and hears nothing until after the restore, is still the incarnation that the map names, and ends the wait alone.
  The controller sees the same when it has merely restarted while another server is dead, and waiting there would turn one fault into an outage. So the code stays as it is.

The first version had over 6 million states, and Spin's search ran out of depth. Most came from restarts of the controller and emptied disks before the restore, and from what the controller heard after the last map. None of those can matter to the check.

## Evidence

| taken out | caught by |
|---|---|
| The wait for every holder: two are enough | Seed 3, not linearizable; and Spin |
| The wait of a successor | Seed 6, not linearizable; and Spin |
| A forgotten server counts as gone | Seed 9, an invariant |
| A new primary at a reset | Seed 6, an invariant; and Spin, for its loss mark |
| A woken process counts as replaced | `Forget.AServerThatWakesAfterAllUndoesNoWriteAndKeepsItsBlocks`: its blocks never come back |
| `cluster up` gives the word | `Forget.ALocalClusterStartsAfterAPowerCutWithoutIt` times out |

None of seeds 1 to 40,000 fails. They forget 42,118 servers among the other faults, 7,482 of them alive, and end in 8,773 disasters.

On real processes, with five servers, three controllers and two nodes that read and wrote throughout, one to three servers at a time were killed, stopped or paused, then forgotten, and then started again.
In three runs of 70 s, all 69 calls of `forget` succeeded, and none of 5.3 million reads was older than an acknowledged write. Another 37,436 reads gave `FF_DATA_LOST`.

## What testing found

Two bugs showed on real processes, and each has a test that failed before its fix.

- When every server was paused and forgotten, none was left to take the shards, so the map went on naming the processes. They woke, and acknowledged writes to shards that the next server to join would reset.
  `status` listed no problem meanwhile. The mark alone now ends a process's membership (`Forget.ServersThatWakeWithNoOtherUpTakeNoPartEither`).
- With an old etcd and servers at new addresses, `status` said that the servers with the only current data had "started empty", and advised forgetting them. The command itself was refused.
  No advice is now drawn from a map that a server has passed (`OldState.StatusDoesNotAdviseForgettingTheServersThatDisproveEtcd`).

The manual also said that any forgotten server joins empty, which is untrue of one with a history that etcd lacks. It now says what to do then.

| trial | result |
|---|---|
| All 70 mixes of a current or restored etcd with three servers that are current, restored, emptied, or dead with either save. About a third of the servers moved, and the dead ones were forgotten and then started again. | Old bytes were read only with etcd restored and no current server running, and never in a private region. In 45 the cluster went on. In the other 25 a newer server disproved etcd. |
| 17 runs under a recorded load, with 26 million events. They had 188 faults of these kinds: one, several or all servers forgotten after a kill, a save or a pause, during drains, fills and a controller's restart; a full stop with one server missing; servers that came back empty elsewhere. | Every block was linearizable. No single loss gave `FF_DATA_LOST`, and no single move needed an operator. The checker's only complaint was lost blocks that came back from a save, which it does not know of. Later runs with such saves only counted those. |
| `cluster up` killed at a random moment, 326 times, each followed by `down` | No block and no private region was lost, and no step needed an operator. |
| Ten clusters saved by release 0.2.2, with tenants, grants and sealed regions, some with lost shards, a killed or drained server, a new secret or new addresses | Eight read block for block as before. The two that had lost power read as lost, and took new regions. |
| The manual's steps for trying a backup, four times beside a live writer, and for moving, retiring and adding controllers, changing the secret and restoring | Each worked. The live cluster made no new map during the trials. |

## What remains

- Forgetting the only server that was not restored accepts the backup. So does emptying it, and so does a restore that misses only servers which held no copy at the backup. If such a server returns with its data, the controllers refuse etcd until it is emptied.
- A successor at the same address is taken as proof that the old process has ended. An address that is moved to another machine during a partition defeats that.
- A paused process can be forgotten. If it had a shard's last copy and wakes cut off with an agent, the word was false, and that agent can read stale blocks.
