# After a power cut, readers lost a table that had been stored again (open)

**Found by.** Independent testing of the new restores, before their release.

**How it showed.** A table was stored with `replace=True`, and restored from its forerunner's checkpoint. The power failed before the next checkpoint. After `fairfetch restore`, open handles gave `FF_NOT_FOUND`. 0.8.0 kept them working.

**Cause.** With the header lost, nothing says that the table's handles expect the snapshot's type of rows, so the restore replaces it.

**Why it stays.** Restoring in place gave handles [rows of another type](restore-wrote-bytes-of-another-kind.md) with no error, which is worse than an error that opening the table again ends. Equal sizes prove nothing, since float32 and int32 have them.
The first restore did compare the types, but the catalog has no place for what it learnt: a restore's mark must differ each time, and a repeat overwrites it.

**Left to try.** Keep a digest of the rows' type in the region's record. That changes the catalog and the job protocol.

**Test.** `test_a_reader_keeps_a_table_that_was_stored_again_through_a_power_cut` is an expected failure.
