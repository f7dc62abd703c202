# Giving lost blocks back stalled for minutes if another server finished first

**Found by.** Independent testing of the fix for [starts without disks](start-without-the-disk-deletes-saved-data.md).

**How it showed.** Disks were mounted about 1.5 s apart, and 85 shards were still lost after 82 s.

**Cause.** A pass over a file kept the map that it began with. A primary ignores blocks of an era that is back, so each such shard cost a wait of four leases.

**Fix.** After each round of sending, the present map decides which shards are still worth waiting for.

**Test.** `Salvager.DoesNotWaitForAShardThatAnotherServerHasGivenBack`, whose leases are so long that the stall would not end. It fails without the fix.

**Cost.** None.
