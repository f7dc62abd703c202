# An edges' feature named `feat` was read by the nodes' ids

**Found by.** Independent testing of graphs and the PyG loader.

**How it showed.** With 10 nodes and 100 edges, features of 100 rows named `feat`, `pos`, `tf` or `batch` gave each batch the rows of its nodes.

**Cause.** Any of PyG's `N_KEYS` was taken for the nodes' if it had enough rows, to allow for last nodes with no edges.

**Fix.** Such a feature that is exactly as long as the edges is theirs. If `x` has that length too, it could be either, and is refused.

**Test.** `test_a_feature_as_long_as_the_edges_is_theirs`.

**Cost.** None.
