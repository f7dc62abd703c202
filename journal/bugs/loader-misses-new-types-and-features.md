# A pass of the loader missed a new edge type, or new features

**Found by.** Independent testing of the Python package.

**How it showed.** Edges of a type that was put after the loader was made were in no batch. Persistent workers with `filter_per_worker` went on reading a feature that had been replaced.

**Cause.** A pass refreshed only the types that it knew, and restarted its workers only for edges and weights.

**Fix.** Each pass takes up new types, or raises if the fanouts leave one out. Features count too where the workers read them.

**Test.** `test_a_pass_has_the_edges_of_a_new_type` and `test_persistent_workers_read_the_present_features`.

**Cost.** Such workers' local features are read through once for each pass.
