# Room is kept for loads that have long ended

**Found by.** Independent review of the fixes to the disks.

**How it showed.** Four servers had once crashed together, and a sparse sealed region reserved most of the room. Two then died in turn. The others were under a fifth full, but 96 shards got no second copy, and their writes failed. Release 0.3.0 healed.

**Cause.** `Room::keep_for_loads` counts every shard that was ever reset at its part of all sealed regions' sizes.

**Fix.** None yet. Repair must know which shards have blocks left to load into memory. `DiskReport::lacking` won't do, since it leaves out segments in checked files. Undoing the rule would make synced data unreadable again, which is worse.

**Test.** `test_an_earlier_crash_keeps_no_room_from_second_copies`, which is expected to fail.

**Cost.** Those writes wait until a server comes or the region is deleted.
