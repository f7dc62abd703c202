# A drained and stopped server held up the restore of a damaged table

**Found by.** Independent testing of the fix that waits for a stopped server's sound copy, which caused it.

**Cause.** Every server that was down counted as one that may have a copy, even if the map showed that it had handed over everything.

**Fix.** An emptied server is not waited for.

**Test.** `test_a_damaged_table_is_restored_beside_a_drained_server_that_is_stopped`.

**Cost.** None.
