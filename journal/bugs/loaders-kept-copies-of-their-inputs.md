# Loaders kept copies of inputs that could change

**Found by.** Independent testing of the loaders.

**How it showed.** A pass drew by weights from before a write, and link labels missed writes to their table. Persistent workers sampled edges that had been replaced, and never drew new nodes as negatives. A feature that was unfrozen never learned, and a graph lost its weights if its last node had no edge.

**Cause.** Each of these took a copy or a view once, and nothing recorded where it had come from.

**Fix.** A reordered copy of weights, and a padded `indptr`, list their originals, so a writable one is checked for each sample. Writable tables of seeds, links or labels are refused, since PyG keeps those as tensors. So is one whose two rows are the edges, which later testing found. A `GraphStore` asks its `Graph` for the present arrays. A `FeatureStore` keeps what it was given, and converts it at each use. Workers are restarted when any feature's length has changed, or when an input is of a kind that can't be compared.

**Test.** tests/python/test_pyg_inputs.py.

**Cost.** A program that gave a writable table as `edge_label` must give `table[:]`. Writable weights on a graph from `from_edge_index` take a pass over them for each sample. A frozen tensor on a GPU now gives its rows on that GPU, as in PyG, which no GPU has tested.
