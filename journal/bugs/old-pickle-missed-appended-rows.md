# A table that release 0.2.2 pickled never saw appended rows

**Found by.** Independent testing of upgrades, with the real release.

**How it showed.** The table had 10 rows when it was pickled. After the upgrade another handle appended 5, and the unpickled table still had a length of 10, with row 9 as its last.

**Cause.** A pickle carries the table's layout. That release's had no field `grows`, so it took the default, false, and the table never read its header.

**Fix.** When a table is unpickled with a layout that could grow and doesn't say so, its region's header decides. Views that the package lays out for itself keep what they are given.

**Test.** `test_a_table_that_release_0_2_pickled_sees_appended_rows`.

**Cost.** One read of a header, for such a pickle only.
