# A snapshot beside back-to-back steps stalled

**Found by.** A run of CI under the thread sanitizer.

**How it showed.** In `StepsTest.AStateThatASnapshotNamesTooHasOneMoment`, the snapshot and the step beside it both timed out, in about 3 runs of 15, and in 3 of 6 on a busy machine. The controller's log of such a run had 450 maps in 90 s: it kept taking one server or another for dead.

**Cause.** The servers sent no heartbeat for over 0.3 s, and each false suspicion made more of the same work. A profile, and timers round each message, found four long steps. The times are under the sanitizer, on a busy machine.

| step | time |
|---|---|
| A message of short rows changed all of its 1,300 blocks in one hold of the lock. So did its backup, and its payment. This began the storm. | 0.12 to 0.17 s of CPU each, and 0.6 s on the clock |
| Every map made a primary take all its debts for arrears, also in shards that had not changed. A rebuild brings a map for every few shards. | up to 0.87 s for the maps in line |
| Each block that was settled made the primary review all its arrears, and it began all their payments at once. | up to 0.3 s |
| Each heartbeat looked all 16,384 possible shards up in a set. | 16% of a server's CPU |

**Fix.** A long write is applied 512 blocks at a time, each lot as a commit of its own. A map makes arrears only in the shards whose epoch it changes. Arrears are reviewed 32 blocks at a time, and news of one block reviews only that. A heartbeat skips an empty set.

**Test.** `LongWrites.AreAppliedAFewHundredBlocksAtATime`, `Steps.AMapThatLeavesAShardAloneWithholdsNoneOfItsStates` and `Steps.ArrearsArePaidAFewAtATime` run one server on a simulated clock. The cluster's simulator charges no time for a server's work, so it can't show the storm itself. The first test no longer skips.

**Cost.** A message of over 512 blocks, which has rows of under about 230 bytes, goes to its backup as several. That has not been timed.

**Wrong guesses.** Snapshots' marks and withheld debts were suspected of waiting for each other, and don't. With only the arrears mended, the test still failed 3 times of 3 at a load of 100 on 32 cores. Lots of 256 blocks sent too many messages for `Mending.ABatchThatWaitsForSeedsStaysOneAndHoldsUpNoSmallWrite`.

**Left.** With the fix, the test passed 8 times of 8 at a load of about 100 on 32 cores. Six runs had no suspicion, and two had over 60 and took 210 s. With lots of 256 it passed 12 of 12 with none, but three runs that shared their cores with builds were ended unfinished.
In those a server's threads got under a fifth of a core. So a server that is starved for longer than `suspect_ms` still begins [such a storm](overload-turns-a-fault-into-timeouts.md).
