# Room is kept for loads that have long ended

**Found by.** Independent review of the fixes to the disks.

**How it showed.** Four servers had once crashed together, and a sparse sealed region reserved most of the room. Two then died in turn. The others were under a fifth full, but 96 shards got no second copy, and their writes failed. Release 0.3.0 healed.

**Cause.** `Room::keep_for_loads` counts every shard that was ever reset at its part of all sealed regions' sizes.

**Fix.** A shard counts at the size that it has once its serving copy has reported, under the current map and with every seal heard, that it has nothing left to load. Undoing the rule altogether would make synced data unreadable again.

**Test.** `test_an_earlier_crash_keeps_no_room_from_second_copies`.

**Cost.** None.
