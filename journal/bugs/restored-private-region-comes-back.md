# After a restore, a private region that had been refused still gave the backup's bytes

**Found by.** Independent testing of the fix that refuses such regions.

**How it showed.** The owner got `FF_NOT_FOUND`, and handed the region to a worker, which read the old bytes. After 33 more starts of the controller the owner's own handle worked again.

**Cause.** Only that handle was refused. The region stayed in the catalog, where an open by id makes no such check, and the map remembers only 32 terms.

**Fix.** The agent discards the region when it refuses the handle.

The first version always discarded it. Independent testing then had a late worker delete what its parent had written since the restore, so a region that another process has been given back now stays.
That missed a restart of the agent in between. [Notes of writes](restore-rolls-back-a-workers-writes.md) now decide it.

**Test.** `OldState.AWorkerThatIsRefusedTakesNothingFromAProcessThatHasGoneOn`. `OldState.AProgramThatOutlivesARestoreGetsNoOldBytesOfItsOwn` now also opens it by id.

**Cost.** None.
