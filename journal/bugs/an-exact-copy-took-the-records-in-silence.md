# An exact copy of a cluster took its records in silence

**Found by** independent testing of backups.

**How it showed.** A stopped cluster's folder was copied and started at the same addresses, on the live etcd. The live cluster then gave `FF_DATA_LOST`, and `status` listed no problem.

**Cause.** The copy's servers resumed from the same saves, so the live ones were out of date.

**Fix.** Only in part. Nothing tells such a copy from a cluster whose folder has been moved, which must work. Nor may the older saves be served, since the copy may have taken writes.
The servers keep them, and `status` now says what has happened and how the shards come back.

**Test.** `OldState.StatusSaysWhenEtcdHasGoneOnWithoutEverySave`, in which the loss is expected.

**Cost.** None.
