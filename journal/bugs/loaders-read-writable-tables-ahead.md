# Loaders read writable tables ahead of their loop

**Found by.** Independent testing of the PyG loader, and then a search for the same mistake in the other loaders.

**How it showed.** A loop rewrote a feature after each batch, as training with historical embeddings does. With workers and `filter_per_worker`, 15 of 16 batches had old rows. PyG's `NodeLoader` and `LinkLoader` have that option on by default.
Two more ways turned up. Our loader sampled writable edges and weights ahead, even with no workers, where PyG samples in the batch's turn. And `Lookahead` with `copy=True` read a loader's writable features two batches early.

**Cause.** Only one of the four things that run ahead, our loader's read of features, asked whether a table can change.

**Fix.** Nothing reads a writable table before the batch's turn. Our loaders move that part of the work to the loop's thread, `Lookahead` gives such a loader a plain loop, and the store and the sampler refuse a worker of PyG's loaders.

These would have spared the refusal, and were not built:

| option | why not |
|---|---|
| The worker sends ids, which are read as the batch is unpickled | A DataLoader unpickles batches as they arrive, which is before their turn if another worker is late. |
| The worker sends a tensor that reads its rows at first use | A write between the turn and that use would show, and a `transform` in the worker uses it early anyway. |
| Refuse only once the table has been written | The worker has sent its batches by then, and PyG calls no store in a batch's turn. |

**Test.** tests/python/test_pyg_writes.py. Of its first 25 cases that use no new call, 19 failed before.

**Cost.** A program that gives PyG's loaders workers and a writable table is refused even if it never writes. A writable graph is sampled by one thread, or by the graph's `threads`.

**Not ours.** A dataset of the program's own that reads a table in a DataLoader's worker gets the rows of that moment, as it would from a tensor in shared memory.
