# A copy of a growing table lacked rows that its header counted

**Found by.** Independent testing of the operator's commands.

**How it showed.** In 22 of 32 copies beside an appender, `get` left a file that NumPy couldn't load.

**Cause.** The size was taken before the header was read, and one call read the header and the first rows in any order.

**Fix.** `get`, the mount and `File` read an unsealed region's first block before its size and the rest.

**Test.** `test_a_copy_of_a_growing_table_has_the_rows_that_it_counts`, in tests/python/test_mount_tables.py.

**Cost.** One more round trip for a read of an unsealed region that begins in its first block and goes beyond.
