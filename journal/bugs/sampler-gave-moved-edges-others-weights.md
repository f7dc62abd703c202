# A sampler gave a built graph's edges other edges' weights

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** `NeighborSampler(graph, weights=...)` drew an edge of weight 0.

**Cause.** Only the loader refused features for edges that `from_edges` had moved.

**Fix.** The sampler makes the same check.

**Test.** `test_a_sampler_takes_no_weights_for_edges_that_were_moved`.

**Cost.** None.
