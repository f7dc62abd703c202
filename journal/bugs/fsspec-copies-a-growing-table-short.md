# fsspec's copy of a growing table lacked rows that its header counted

**Found by.** Independent testing of the clients.

**How it showed.** Half of the copies beside an appender succeeded, and couldn't be opened.

**Cause.** As for [other copies](copy-of-a-growing-table-is-short.md), the size was taken before the header was read. `cat_ranges` had the same order.

**Fix.** A copy reads its first 16 MiB before it takes the size. `cat_ranges` leaves a range of an unsealed region to `File` if it begins in the first block and goes beyond.

**Test.** `test_a_copy_of_a_growing_table_has_the_rows_that_it_counts`, in tests/python/test_fsspec_copies.py, failed for both.

**Cost.** Each of those ranges takes round trips of its own.
