# A handle kept a growth that a restore had undone

**Found by** independent testing of backups.

**How it showed.** A program appended to a table and outlived a restore. Its table kept the later length, and once another had appended again, it read 36 of 92 rows as zeros.

**Cause.** A handle's description only grows. It kept the stretches of the undone growth, and asked shards that had never had those blocks.

**Fix.** A returning process shows each handle's size and a digest of its placement. The agent refuses a handle that the catalog's description doesn't continue.
Shrinking the handle was rejected, since tables, mappings and threads inside a call all rely on a size that never falls.

**Test.** `OldState.AHandleWhoseGrowthWasUndoneRefusesEveryCall`.

**Cost.** Such a program must open the region again.
