# A renamed roll deleted a live job's private region

**Found by.** Independent testing of the fixes to the data path, whose recorded load showed it in two runs, before they were released.

**How it showed.** An agent's roll was renamed in its folder, and the agent restarted. A job came back at once, and lost its private region `reap_after_ms` later.

**Cause.** The region's record names the file that its owner first signed. The new agent found that file under its new name. The process had signed a
fresh one and let go of the old, which was taken as proof that it had ended.

**Fix.** A process has ended only if no roll of its tenant has its region's byte locked. Taking only rolls with the exact name would have missed one that is moved away and back.

The first version looked at every tenant's roll, and `JobLivesTest.ATenantsLocksKeepNothingOfAnothersAlive` caught that in CI.

**Test.** `Roll.AProcessThatHasSignedAnotherFileHasNotEnded`. The reproduction was seen to fail without the fix.

**Cost.** One look at the tenant's other rolls before a region is given up.
