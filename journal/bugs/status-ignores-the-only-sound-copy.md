# `status` called a loss safe while blocks had one sound copy

**Found by.** Independent testing of the core, in two ways. In each, a server started from a saved file that was cut short, and the next loss took blocks for good.

| how it showed | cause | fix |
|---|---|---|
| The other copy was down. The damaged blocks were filled into a third server, and no shard was degraded. | The fill's end emptied the bases, so nobody was left to wait for. | A copy with damaged blocks notes every server that is down, reports its shard until each has answered, and asks them when they are up. |
| The damaged server came back as a base, and its shards counted as only moving. | `status` took reports of damage only from the two copies. | It takes a base's too. |

A copy can't tell which of the servers that are down was a base: it may have restarted, or been filled since. So any counts. Reads don't wait for them.

**Caused by the fix.** A server that was both asked and offering could have its answer forgotten, and ignored the repeated request. Reads then timed out in 10 of 1,339 simulated trials. An offer no longer undoes an answer.

**Test.** `LeavingCopy.KeepsItsShardDegradedWhileItIsDown` and the two after it, and `RoomStatusTest.AMovingShardWhoseBaseIsDamagedIsDegraded`.

**Cost.** A shard with a block that has no sound copy stays degraded while any server is down, until that is started, if only empty, or the block is written whole or deleted.

**Also caused by the fix.** That included a server that was killed, which has nothing to give. An older reproduction flips a bit in a busy block, kills its backup and waits for no shard to be degraded, and it failed.
Nobody could tell a crash from a clean stop. A server now tells the controllers before it saves, and one that hangs up while it is heard, with no such word, has crashed. Damage that waits only for such servers doesn't count.
A controller that has restarted knows of no crash, and so counts it. A server of 0.2.0 says no such word, which independent testing showed at once, so heartbeats now say that the server goes on, until it takes that back.
The tests are `ControllerTest.AServerHasCrashedIfItHangsUpWithNoWordOfASave` and `RoomStatusTest.DamageWaitsForAServerThatIsDownUnlessThatHasCrashed`. Each fails with its rule taken out.

**False crashes.** Independent testing showed two more, each in 3 of 3 runs.

| how it showed | cause | fix | test |
|---|---|---|---|
| Packets to the controller were dropped for a moment as a server stopped. | It hung up 20 ms after its last word, heard or not. | It pings the controllers behind that word, and hangs up once they have answered, or have heard nothing for too long to judge. | `LostLastWord.AStopIsNotTakenForACrash`, `LastWord.*`, and `ControllerTest.AServerThatWaitsAndHangsUpBeforeItIsSuspectedHasNotCrashed` for the controller's part |
| A server was killed while it waited to be admitted. | It said that it would go on, though its file was still good. | Only an incarnation that the map names can have crashed. | `ControllerTest.AServerThatHangsUpBeforeItIsAdmittedHasNotCrashed` |

As an expected failure, `ButNotIfThatWordWasLost` closed the link at once, which is all that a controller sees of a crash too. It now has the server's wait.
Review showed that it then passed without the fix, since that wait is longer than the default `suspect_ms`. So `NorIfItsWaitEndsBeforeItIsSuspected` has a longer `suspect_ms`, and fails with the controller's old rule.
`LostLastWord` stops a real server whose messages are dropped, and fails with the 20 ms sleep (10 of 10 runs). It asks for the controller's verdict, since `status` would hide a wrong one by the check below.
A stop takes a round trip where it took 20 ms, and 0.4 s if a controller is silent or of an earlier release. Telling a FIN from a reset was dropped on paper: a killed process with unread input sends a reset too.

**Two more.** Review of the code showed that a server whose link is reset, and that is then cut off, passed for crashed. Independent testing showed the same of a clean stop while the controller was paused: it woke, read old heartbeats, and saw the link end before the last word.
A closed link proves too little, so `status` now also needs the server's admin port to refuse on loopback, and no saved file in the folder. A refusal from another host was not trusted, since a firewall that rejects resets the link and refuses too.
The test is `RoomStatusTest.AServerWhoseLinkWasOnlyResetHasNotCrashed`. The cost: after a crash on another host, a shard with a block that has no sound copy stays degraded until that server is started, as after a power loss.
