# Another job could take a file's room during its close

**Found by.** Reading the mount's code.

**How it showed.** At the quota, every write succeeded, `close` gave `ENOSPC`, and programs that ignore it lost the file.

**Cause.** A growing file takes spare room, and a region can't shrink. So the close deleted the hidden region and made one of the right size, in two commits.

**Fix.** A creation can delete a hidden region of its job in the same commit. If it is no larger, it asks for no quota, and where the servers have no other room it takes the old one's shards.

Shrinking the region at its seal was rejected: agents and handles take the largest size that they have heard of, and blocks past the new end would be held outside any quota.

**Test.** `test_a_file_keeps_its_room_through_its_close`, in tests/python/test_mount_faults.py, and `CatalogTest.OnlyAHiddenRegionGivesItsRoomToAnother`.

**Cost.** None.
