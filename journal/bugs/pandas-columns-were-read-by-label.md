# Columns of pandas were read by label

**Found by.** Independent testing of the loaders.

**How it showed.** The columns of a sorted frame gave edges that the list didn't have. `frame[["source", "target"]].T` built a graph of two edges.

**Cause.** A Series has a dtype and a shape, and so passed for an array, but `series[ids]` goes by label.

**Fix.** `Graph`, `put_edge_index`, `from_edge_index`, `graph.batches` and a loader's links refuse an object that has `iloc`. Features, weights and seeds, which are converted at their use, go by place.

**Caused by the fix.** `put_tensor` wrote into a copy of a frame. It now writes by `iloc`: `test_rows_that_are_put_into_a_frame_are_kept`.

**Test.** `test_columns_that_go_by_labels_are_refused_or_read_by_place`.

**Cost.** A Series with its default labels happened to work, and now needs `.values`.
