# Growing a region from before 0.3.0 sent open handles to the wrong shards

**Found by.** Independent testing of the core.

**How it showed.** A region of release 0.2 grew while a job had it open, in a cluster that had gained shards or did so later. That job read zeros for 1,952 of 2,048 blocks, and nobody else saw its acknowledged writes.

**Cause.** Such a record doesn't say over how many shards it is hashed. Each reply fills that in, but news of a growth came from the bare record, and put its 0 in place of the agent's number. That means all present shards.

**Fix.** A growth that doesn't say leaves the number as it is. That covers news, recalls and collections, and records that have grown already, which completing the record at its next growth would not.

**Test.** `Growth.OfARegionFromBeforeGroupsLeavesItOnTheFoundingShards`.

**Cost.** None.
