# Rows that were appended during a pass ended it

**Found by.** Independent testing of the loaders.

**How it showed.** A batch between the appends to `x` and to `y` raised ValueError. `graph.batches` raised IndexError for rows that were there by their batch's turn.

**Cause.** Features were sorted into nodes' and edges' by their lengths for each batch, and a writable table's length was checked several batches ahead.

**Fix.** The kinds hold for a pass, unless a feature is replaced. A table that lacks a row is left to the batch's turn.

**Test.** `test_nodes_may_be_appended_during_a_pass` and `test_rows_may_be_appended_until_their_batch_is_due`.

**Cost.** None.
