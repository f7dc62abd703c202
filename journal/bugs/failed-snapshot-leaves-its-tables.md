# A snapshot that failed or was killed had changed names

**Found by.** Independent testing of training, and with a checker of recorded histories.

**How it showed.** A snapshot raised `TIMEOUT` and left its 100 tables. Another raised `ValueError`, having replaced the last checkpoint with one that could not be opened. A killed restore left 128 of 400 tables restored. Ctrl-C took 36 s.

**Cause.** Names changed in several commits, and were taken back by name after a failure, which could delete another's region. Python read the copies' headers only afterwards, and waited in one call of the library.

**Fix.** A snapshot is a series of short stages. Python takes signals between them, and opens the copies while they are hidden. All the names then change in one commit, after which nothing can fail.

**Test.** `test_one_whose_copy_cannot_be_opened_changes_no_name`, `test_a_restore_that_is_killed_changes_all_its_names_or_none` and `test_a_signal_ends_one_that_waits`.

**Cost.** None.
