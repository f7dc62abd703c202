# fsspec's copy of a table onto itself sealed it, and deleted its state

**Found by.** Independent testing of the connectors.

**How it showed.** `copy([...], "model/")`, with one source in that folder already, replaced a table in training by a sealed copy of its rows.

**Cause.** `cp_file` lacked the check that `mv` has.

**Fix.** Two names of one region give `SameFileError`, as on a local disk.

**Test.** `test_a_table_is_not_copied_onto_itself`.

**Cost.** Up to three more lookups for each file that is copied.
