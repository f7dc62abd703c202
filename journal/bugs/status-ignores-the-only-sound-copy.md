# `status` called a loss safe while blocks had one sound copy

**Found by.** Independent testing of the core, in two ways. In each, a server started from a saved file that was cut short, and the next loss took blocks for good.

| how it showed | cause | fix |
|---|---|---|
| The other copy was down. The damaged blocks were filled into a third server, and no shard was degraded. | The fill's end emptied the bases, so nobody was left to wait for. | A copy with damaged blocks notes every server that is down, reports its shard until each has answered, and asks them when they are up. |
| The damaged server came back as a base, and its shards counted as only moving. | `status` took reports of damage only from the two copies. | It takes a base's too. |

A copy can't tell which of the servers that are down was a base: it may have restarted, or been filled since. So any counts. Reads don't wait for them.

**Caused by the fix.** A server that was both asked and offering could have its answer forgotten, and ignored the repeated request. Reads then timed out in 10 of 1,339 simulated trials. An offer no longer undoes an answer.

**Test.** `LeavingCopy.KeepsItsShardDegradedWhileItIsDown` and the two after it, and `RoomStatusTest.SoIsAMovingShardWhoseBaseIsDamaged`.

**Cost.** A shard with a block that has no sound copy stays degraded while any server is down, until that is started, if only empty, or the block is written whole or deleted.

**Also caused by the fix.** That included a server that was killed, which has nothing to give. An older reproduction flips a bit in a busy block, kills its backup and waits for no shard to be degraded, and it failed.
Nobody could tell a crash from a clean stop. A server now tells the controllers before it saves, and one that hangs up while it is heard, with no such word, has crashed. Damage that waits only for such servers doesn't count.
A controller that has restarted knows of no crash, and so counts it. A server of 0.2.0 says no such word, which independent testing showed at once, so heartbeats now say that the server goes on, until it takes that back.
If that last word is lost, a stop still passes for a crash, and `status` is as silent as in 0.2.0: `ControllerTest.ButNotIfThatWordWasLost`. Undoing this would end that, and keep a shard degraded after every crash beside damage. Each stop takes 20 ms longer.
The tests are `ControllerTest.AServerHasCrashedIfItHangsUpWithNoWordOfASave` and `RoomStatusTest.DamageWaitsForAServerThatIsDownUnlessThatHasCrashed`. Only the two reproductions cover the server's part, and both pass.
