# A table that a restore had lengthened stayed short for its handles

**Found by.** Independent testing of checkpoints and restores.

**How it showed.** A table from `put` was restored from 300 rows to 4,000, and `table[:]` still gave 300. A writable snapshot that had inherited an append's claim could not be lengthened at all.

**Cause.** Only tables that take appends read their header again. The library's parser counted claims of another region, which Python's ignores.

**Fix.** Every writable .npy table follows its header. The handle of bare rows that was given to the restore takes the snapshot's length. Claims count only in their own region.

**Test.** `test_handles_follow_a_table_that_takes_no_appends_to_its_new_length`, `test_bare_rows_get_the_length_of_their_snapshot`, `test_the_append_that_a_copy_has_inherited_holds_no_restore_up`.

**Cost.** `len` and negative ids of such a table read its header, mostly from the cache. Not measured.
