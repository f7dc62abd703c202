# PyG's loaders reversed a graph from SciPy

**Found by.** Independent testing of the loaders.

**How it showed.** `Graph(indptr, indices)` of a directed matrix walked forwards, and a `NeighborLoader` gave every edge reversed.

**Cause.** The loaders took any graph that `from_edges` hadn't built as stored by destination. That was a guess.

**Fix.** A graph says which way it lies: `by_destination=True`, which `from_edge_index` sets. Without it the loaders take a graph only while a pass over its edges shows it undirected, and never with a writable table or with edge features. `walk` refuses the other way round.

| option | outcome |
|---|---|
| Transpose a plain `Graph` for PyG | Not built. It would silently reverse the programs that follow the advice of 0.8.0, and needs a copy of all edges. |
| No keyword: say it through `put_edge_index(..., "csc")` | Not built. That loses the graph's own weights and threads. |
| A keyword | Chosen. It is the one new argument, and no right answer is possible without it. |

**Caused by the fix.** A method took the name of an attribute that 0.8.0 had pickled, so those graphs couldn't walk. It was renamed, with a test.

**Test.** `test_a_directed_graph_must_say_that_it_is_by_destination` and the two after it. The reproduction of replaced edges builds such a graph, and passes with its direction stated.

**Cost.** A break: programs that give PyG their own directed CSR arrays must add the keyword. An undirected graph without it is read through once.
