# A new agent that was paused deleted a waiting job's private region

**Found by.** Independent testing, with a recorded load under faults.

**How it showed.** An agent came back without its roll, and was paused past `reap_after_ms` while a job waited to attach. On waking it deleted the
job's region.

**Cause.** The jobs' time to return ran by the clock, and a missing roll read as one with nobody on it.

**Fix.** That time is counted in sweeps, a second apart, that reached a controller. And its end no longer deletes a private region without evidence:
see [lost-roll-deletes-a-live-jobs-region.md](lost-roll-deletes-a-live-jobs-region.md).

**Test.** `AMissingRollIsNoSignThatAnIdleProgramHasEnded`, in tests/client/job_lives_test.cpp. It fails on the commit before 626f8f8.
`NodeClaims.JobsTimeToComeBackPassesOnlyWhileAControllerAnswers` covers the counting, and uses the new interface.

**Cost.** None beyond that entry's.
