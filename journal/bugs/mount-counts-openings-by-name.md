# The mount refused to unlink a region that nobody had open, and unlinked one that was open

**Found by.** Independent testing of the mount, and for the second a reading of the code.

**How it showed.** `unlink` gave `EBUSY` while only an earlier, sealed version was open, or beside another `rm`. After another node had renamed an open region, `unlink` ended it under its reader.

**Cause.** It counted all who held the name, other unlinks included.

**Fix.** Openings of an unsealed region are counted by the region's id.

**Test.** `test_an_earlier_version_that_is_open_keeps_no_region` and `test_the_mount_deletes_no_open_table_that_another_node_has_renamed`, which both failed before the fix.

**Cost.** One more lookup for each `unlink` and `rename`.
