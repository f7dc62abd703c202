# A built graph's edges got other edges' features

**Found by.** Independent testing of graphs and the PyG loader.

**How it showed.** With a graph from `from_edges`, and features in the order of its edge list as the manual said, 999 of 1,000 edges got another's feature.

**Cause.** The build sorts the edges and keeps no record of their order, so `e_id` is a place in the sorted lists.

**Fix.** The build notes whether the edges came sorted, in a byte after the header that was 0 before. The loader refuses edge features for any other built graph, and says how to give them.

Keeping the order would add 8 bytes to each edge's 4, and as much to the sort, for every graph. Refusing all built graphs would have broken programs whose edges were sorted, and which were right.

**Test.** `test_a_built_graph_has_edge_features_only_in_an_order_that_is_known`.

**Cost.** A graph of 0.3.0 doesn't say that it came sorted, so it must be built again or wrapped. A `Graph` that 0.3.0 pickled isn't known to be a built one, and is not refused. The format keeps its number.
