# Files that had been copied back still read as lost

**Found by.** Independent review of the fixes to the disks.

**How it showed.** Five sealed regions were lost, and one's files were copied back. Six seconds later 82 of 128 reads and its `sync` still gave `FF_DATA_LOST`.

**Cause.** A segment's verdict stood until its next try, and tries go round all lost segments at 20 a second.

**Fix.** In part. A server that finds new files drops its verdicts and searches again. The other servers don't hear of that, so the bug stays open where only some get files. That needs a new message.

**Test.** `DiskFaults.FilesThatAreCopiedBackDoNotWaitBehindOtherLosses`. `test_files_that_one_server_gets_back_do_not_wait_behind_other_losses` is expected to fail.

**Cost.** One search for each lost segment whenever new files turn up.
