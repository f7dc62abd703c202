# The loader read labels by the edges' ids

**Found by.** Independent testing of the Python package.

**How it showed.** A graph lacked its last nodes, and had as many edges as `x` had rows. `y` and `node_*` features were then taken for the edges'.

**Cause.** Only PyG's own names of nodes' features could be longer than the graph. The rest went by their length.

**Fix.** `x` counts the nodes for every feature of its length, and a feature that names nodes is never the edges'.

**Test.** `test_a_feature_that_names_nodes_is_never_read_by_edge`.

**Cost.** None.
