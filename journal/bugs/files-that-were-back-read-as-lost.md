# Files that had been copied back still read as lost

**Found by.** Independent review of the fixes to the disks.

**How it showed.** Five sealed regions were lost, and one's files were copied back. Six seconds later 82 of 128 reads and its `sync` still gave `FF_DATA_LOST`.

**Cause.** A segment's verdict stood until its next try, and tries go round all lost segments at 20 a second.

**Fix.** A server that finds new files drops its verdicts and searches again. It also counts such finds, and the map carries the count, so every other server does the same. A file that is copied over a damaged one shows in no listing. For that case, no read is told of a loss by a search that is over four leases old: it waits for a new one.

**Test.** `DiskFaults.FilesThatAreCopiedBackDoNotWaitBehindOtherLosses`, `Disks.FilesThatOneServerGetsBackAreNewsToAll` and `test_files_that_one_server_gets_back_do_not_wait_behind_other_losses`.

**Cost.** One map, and one search for each lost segment, whenever new files turn up.
