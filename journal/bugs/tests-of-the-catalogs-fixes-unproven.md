# Tests of the catalog's fixes had not been seen to fail

**Found by.** Review of the journal.

**How it showed.** Many entries about the controllers, holds, restores and folders named a test, and did not say that it fails without the fix.

**Cause.** Those tests came with the interfaces that they use, so the old code could not run them.

**Fix.** Each rule was switched off in one build, and its test run.

**Test.** These failed, as they should.

| rule taken out | test |
|---|---|
| Other rolls count for a region's owner | `Roll.AProcessThatHasSignedAnotherFileHasNotEnded` |
| Only what no process has locked is discarded; a stop ends the backlog | `WhatACreateWithNoAnswerLeftGoesAndNothingElseOfItsJob`; `AStopDoesNotWaitForTheRestOfABacklog` |
| A create's leftover goes, and nothing that is open | `ARepeatedCreateGetsTheRoomOfItsOwnFirstTryAndOfNothingElse`, for each half |
| A lost roll is no sign of an end | `AnIdleReaderKeepsItsVersionWhenTheRollIsLost`, `AWorkerKeepsAVersionWhenItsRollIsLost` |
| A version is held only by a lock; a close unlocks it; a revoked reader holds none | `AnIdleProgramKeepsNoVersionOfAnotherTenant`; `AVersionGoesThatIsClosedByAProgramWhichNeverComesBack`; `ARevokedReaderKeepsNoReplacedVersion` |
| A repeat stays in doubt; settling commits | `ARepeatThatFindsItsRegionDeletedLeavesTheChangeInDoubt`; `SettlingVoidsACommitThatWasHeldUp` |
| Terms; a late mount's note | `AnAgentThatMissedARestoreReachesNothingOfIt`; `AServerSavesToADiskThatWasMountedLate` |
| Who is out of reach; who has ended | Both `DoesNotSucceedWhileANodeAndItsServersCanGoOnWithoutIt`; both `ADeletionNeedsNoWordFrom` |
| Rights through a server; a create's shorter wait | `ARevocationReachesANodeThatHearsOnlyTheServers`; `ARegionCanBeCreatedBeforeASilentServerIsSuspected` |
| Backups' room; revocations of deleted regions | `APinnedRegionMustFitItsBackups`; `RevocationsOfDeletedRegionsCanBeDroppedOnceTheyFillTheTable` |
| One lock for a region; no quota for a lock | `ARegionHasOneLockAmongThoseWhoMayWriteIt`, for each |
| The warden outlasts a stop's wait | `test_an_agent_that_waits_for_a_write_as_it_stops_still_enforces_a_revocation` |
| The mark comes before the founding commit | `TheMarkHasTheHistoryBeforeTheFoundingCommitCanBeSent` |
| The default folder, links in it, and a move that was cut short | `TheDefaultOneIsNotTemporary`, `TheUsersOwnClusterIsNeverPassedOver`, `AClusterInTheEarlierDefaultOneIsFoundAndMoved`, `AnEraseFinishesAMoveThatWasCutShort` |

`ADeletionWaitsForANodeThatANewControllerHasNotHeardYet` passed, since the node heard through the servers in time. It now pauses the agent.
`ADeletionWaitsForARunningNodeThatHasYetToDialANewController` has two fixes behind it: the wait for holders, and sealed readers' leases. It failed in 3 of 3 runs without both, and in none without either one.
`AWorkerKeepsAVersionAcrossTheAgentsRestart` passed without the look at the heirs' file, since the node's record names that file too. It was an expected failure before either existed.
tests/sim/revoked_write_test.cpp was not tried.

**Cost.** None.
