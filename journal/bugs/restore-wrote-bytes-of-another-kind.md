# A restore gave a table bytes that were not its rows

**Found by.** Independent testing of checkpoints and restores.

**How it showed.** A restore from `graph.weights` copied the whole graph over a table. One by name mixed up bare rows and a .npy table. After a power cut, an open table of float64 got an older table's float32, and a saved scalar got the shape `(0, }`. A header that had been overwritten was believed.

**Cause.** The planner copied a region's bytes whenever it found no two headers to compare, and took `()` for a length of 0.

**Fix.** Callers say where their rows begin, and unrelated regions must both be .npy tables or neither. If a header is lost, the catalog still tells whether the snapshot descends from the same region. If it doesn't, a table that was given by name is replaced, so its handles get an error.

**Test.** `test_a_refusal_changes_no_table`, `test_no_handle_gets_rows_of_another_type_after_a_power_cut`, `test_a_saved_scalar_keeps_its_bytes`, `test_a_header_that_was_overwritten_comes_back_with_the_length_that_is_known`.

**Cost.** After a loss, programs must open a table again if it is restored by name from another table's snapshot.
