# A table shrank after a power cut, and gave its ids out again

**Found by.** Independent testing that followed the guide.

**How it showed.** A program appended five rows after a checkpoint. After a power cut and a restore, another program's append got the same ids, and the first read those rows as its own.

**Cause.** The length is only in the header, so the restore took the snapshot's.

**Fix.** A table whose header is lost takes all its room as rows, which covers every append that can have ended.

**Test.** `test_a_table_that_was_lost_does_not_shrink` and `test_a_table_whose_header_was_damaged_does_not_shrink`, which replace two tests that accepted a shorter table.

**Cost.** A table that has had appends gains up to an eighth, or 256 KiB, of zero rows at such a restore.
