# An empty table's growth moved its state's first block

**Found by.** Independent testing of the core.

**How it showed.** A C program opened the state of a region of 0 bytes, and wrote the state's first block. The table grew while a shard was not served, or after the cluster had become two groups. The block then read as zeros.

**Cause.** A state may have one extent though its table has none. But a hashed table's first stretch ended at its old size, so with 0 its first extent got a new shard, and the state's followed.

**Fix.** An empty region's first extent counts as placed, by one function for creation, likeness and growth.

**Test.** `Growth.OfAnEmptyTableLeavesItsStatesFirstBlockWhereItIs`.

**Cost.** If an empty region grows while the shard of its first extent is down, that extent waits for it.
