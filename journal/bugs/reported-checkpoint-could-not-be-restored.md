# A checkpoint that was reported could not be restored

**Found by.** Independent testing of checkpoints and restores.

**How it showed.** `restore` refused a checkpoint of `/`, one that was copied on the mount, one of bare rows with states, and one of 850 keyed tables. It lacked room beside an unfinished checkpoint. From a checkpoint that had been in files it made tables whose rows spanned blocks. A checkpoint of 1,990 tables was refused.

**Cause.** States and folders' regions were taken for tables, nothing tried a checkpoint when it was taken, and marks were read by opening each table again.

**Fix.** Listings leave those out, and a checkpoint runs the restore's planner on its copies. A restore that lacks room deletes unfinished checkpoints, and pads a table that it makes from a file.

**Test.** tests/python/test_checkpoint_contents.py, `test_a_table_that_is_made_from_a_file_takes_writes`, `test_a_checkpoint_that_has_no_list_comes_back_after_a_power_cut`.

**Cost.** Bare rows that have optimizers' states can have no checkpoint.
