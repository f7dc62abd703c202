# A pass over all nodes left out the last ones

**Found by.** Independent testing of graphs and the PyG loader.

**How it showed.** With edges that had no `size`, a pass gave 90 of the 100 nodes of `x`.

**Cause.** The loader counted nodes by the highest id in an edge.

**Fix.** "coo" edges with no size take the count of `x`. If any other graph counts fewer nodes than `x`, a pass over all nodes is refused, since a built graph doesn't know whether its count was given or guessed.

**Test.** `test_a_pass_over_all_nodes_has_those_without_edges`.

**Cost.** Such edges are sorted for each loader, and not once for their store.
