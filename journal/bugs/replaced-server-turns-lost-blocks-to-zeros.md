# A replaced server dropped the last copy, and its empty save turned lost blocks to zeros

**Found by.** Independent testing of deployment.

**How it showed.** One server crashed while the other's host was unreachable, and both ids were started empty. The host came back, its old process was stopped ("saved 0 blocks"),
and the id was moved back there. The log said "gave back 256 lost shards", `lost_shards` fell to 0, and whole regions read as zeros.

**Cause.** Two mistakes. A process freed every shard that a map had reset, also when that map had given its id to another, which is just when it may have the last copy.
And the salvager trusted a file by its incarnation alone. It found no block, and reported the era as whole.

**Fix.** A process whose data can never take up its roles again frees no reset shard (`Server::is_replaced`). If it is admitted later it comes empty, and frees all then.
One that the map still names for resuming frees them as before: it would otherwise join with blocks from before the reset.

A file now counts for one era of each shard, the first that names it and ended after its coverage's full epoch, or with no coverage after the last reset in its map. If it was no full copy, no other era may lie between.
Every release that frees a shard clears its coverage, so the empty files of 0.2.0 and 0.2.1 are told apart too, and their blocks stay lost. No format changes.

**The same mistake elsewhere.** By reading:

| a file of | before | now |
|---|---|---|
| A process that was admitted, replaced before it heard of that, and admitted again as empty | Passed for the first era too, which gave zeros. | Counts only for the later one. |
| One that became a reset shard's primary without hearing of it, and had part of an earlier merge | Gave those blocks as the later era's. | Does not count for it. |
| A drained server, or one in mid-fill | The map names only full copies and bases, and a save is a process's last act. | The same. |

**Not chosen.** Asking for coverage in every file: formats 1 and 2 have none, and nor has a backup that finished a merge and stopped before the next map.

**Test.** `ReplacedServer.*` in tests/saved_data/salvager_test.cpp.

**Cost.** A replaced process keeps its memory until it is stopped, and then saves all of it.
