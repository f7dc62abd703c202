# After `forget`, second copies left no room for synced data

**Found by.** Independent testing of the disks.

**How it showed.** Four servers held sealed regions that took 95% of the room. Two were destroyed and forgotten. Reads timed out for good, though one copy of everything would have filled under two thirds of the other two.

**Cause.** Repair counted only what servers report. A shard whose copies were all down or lost took no room, so the survivors filled up with second copies of the others, even before `forget`.

**Fix.** While the servers lack room for two copies of all that is reserved, such a shard counts at its part of the sealed blocks, with a margin for uneven hashing. While it is on no server, each keeps its part of that room free.
A reset shard gets a primary that has room, if there is one.

**Test.** `PromisedRoom.SecondCopiesLeaveRoomForWhatIsOnlyOnDisks`.

**Cost.** After two losses at once in a nearly full cluster, more shards have no second copy, and their writes wait until a server comes or regions are deleted.

**Passed over.** Dropping a full second copy when a load finds no room would be exact. But it would be a new transition of the map, and would take a copy from writable data.
The estimate takes sealed blocks to be spread over all shards, so it is too low for the shards of a large pinned region.
