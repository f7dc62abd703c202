# Typed graphs, and one read for a batch's features

**Problem.** The loader refused graphs with types. It also hinted each feature and then read it by itself, so a batch that is larger than the cache was fetched nearly twice, and many small features cost a call each.

**Reads.** The sampling thread now starts one read of all sealed features, straight into the batch's tensors. Writable tables can't be read early, since the model may write them, so they are hinted and then read together.
A started read is used only if its table is still that feature, and if it failed the batch reads again.

One million nodes with local edges, a cache of 100 MiB, four servers, no model, a busy machine. Each cell has the range of three runs, in ms for a batch.

| batch | hint, then read | one read, with no batch queued | with one queued | with three |
|---|---|---|---|---|
| 360,000 rows of 400 bytes | 152 to 226 | 100 to 135 | 134 to 136 | 132 to 176 |
| 15,000 such rows | 6.8 to 8.7 | 4.4 to 5.5 | 4.4 to 5.0 | 3.3 to 4.7 |
| 500 rows of each of eight small tables | 4.8 to 5.6 | 1.9 to 3.2 | 2.1 to 2.6 | 1.5 to 2.3 |

The depths differ by no more than the noise. One batch is queued, because a loader with workers has no sampling thread and would otherwise read nothing ahead. Each more would hold a batch's memory.

**Types.** Each edge type is an ordinary `Graph` with room for the ids of both ends, and a typed hop is one call of its kernel, renumbered by node type. That numbers each hop twice, but needs no second kernel.
Edges that are put in another order keep their ids through a local permutation, so their features need no sorting.

**Checks.** PyG's tests of its stores run against its reference stores, and aren't installed with it. Ours make the same kinds of call on both, and compare the answers. `examples/typed_graph.py` ended with a loss of 0.29526 from far memory,
with PyG's `NeighborLoader` (pyg-lib 0.4.0, PyTorch 2.7.1), and on the whole local graph. The tests use the last, since conda-forge's pyg-lib needs an older PyTorch than theirs.

## What testing found

In 80 random typed graphs, every batch had the edges, degrees and features of the arrays that were put. They mixed the three layouts, tables with local arrays, empty relations, missing sizes, weights, repeated seeds and workers.
