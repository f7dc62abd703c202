# A snapshot beside back-to-back steps can stall (open)

**Found by.** A run of CI under the thread sanitizer.

**How it showed.** In `StepsTest.AStateThatASnapshotNamesTooHasOneMoment`, a snapshot gave `FF_TIMEOUT`, "the servers of shard 120 don't answer", and the step beside it failed too.
Of 14 more runs on a nearly idle machine, two stalled and were ended, where the others took as little as 14 s. No release build has shown it.

**Cause.** Not known. The first guess, an overloaded machine, was wrong. Look at where a primary's withheld debts meet a snapshot's marks, since that withholding is new.

**Test.** That test skips on this timeout, and fails on anything else. Remove the skip with the fix.

**Beside it.** In the same run, which was overloaded, `FaultDrill.WhatWasSyncedOutlastsPowerCuts` said "no region is synced". It then passed 6 of 6 on an idle machine. Its calls have 1 s each, which is the likely cause, but that is not proved.
