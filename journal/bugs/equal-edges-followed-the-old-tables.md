# Edges that were put again went on following the old tables

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** After `put_edge_index` with equal edges in other tables, no loader saw a write to those.

**Cause.** The store's graphs had become summaries, which went by their arrays' content. But such a graph goes on reading its tables.

**Fix.** `put_edge_index` drops the summary, and a table's version includes which table it is.

**Test.** `test_equal_edges_in_other_tables_take_the_place_of_the_old`.

**Cost.** None.
