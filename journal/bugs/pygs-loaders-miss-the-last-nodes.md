# PyG's own loaders missed the nodes that have no edges, or crashed on them

**Found by.** Independent testing of the Python package.

**How it showed.** With more rows in `x` than the edges tell of, `LinkLoader` never drew the last nodes as negatives, and PyG's `NeighborLoader` died of `SIGSEGV`.

**Cause.** PyG takes the seeds from the features and the lists from the graph store, and checks no bound. Neither our sampler nor our graph store is given the features.

**Fix.** Both find the feature store in the call of PyG's that is under way. The lists are padded for all its nodes, and negatives are drawn from them all. A graph with no types that is too small raises.

**Test.** `test_negative_samples_reach_the_nodes_with_no_edges` and `test_pygs_sampler_gets_a_list_for_each_of_them`.

**Cost.** None.
