# An `edge_index` was sampled backwards

**Found by.** Porting GraphSAGE from the manual.

**How it showed.** `from_edges([edge_index])` gave PyG every edge reversed. On Wiki-Vote, 2,108 of 42,124 sampled edges were real, and nothing said so.

**Cause.** `from_edges` stores each vertex's targets, which walks need. PyG samples the sources of the edges that lead to a vertex. One sentence of the manual asked for the columns to be swapped.

**Fix.** `Graph.from_edge_index` stores the edges by destination, with each one's column, so `e_id`, edge features and `weight_attr` are PyG's too. The column rides through the merge sort in the word that a weight would take.
Such a graph has format 2, so an earlier release refuses it, where it would have given wrong ids. `walk` refuses it if it is directed, which is the same mistake the other way round.

**A graph of `from_edges`.** `from_edges([edge_index])` is a mistake, and `from_edges([edge_index.flip(0)])` is what the manual asked for. They are one program on two inputs, each of which is a valid input of the other, so no rule can refuse or mend the first and keep the second.

| option | what it does |
|---|---|
| Transpose a graph of `from_edges` for PyG | It silently reverses the programs that followed the manual. |
| Warn of it (release 0.5.0) | The mistake was no longer silent, but a program that hides warnings, as many that use PyG do, still trained on reversed edges. |
| **Refuse a directed graph of `from_edges`** | Chosen. It stops the programs that had swapped the columns too, but one line mends those, and the message has it. No program gets a direction that it hasn't asked for. |

So that undirected graphs are still taken, the build sums a hash of each edge and of its reverse, in any order and with no memory, and notes in the header whether the sums agree. A graph of 0.4.0 lacks that note, and is refused.
So is an undirected one with edge features, since an edge and its reverse may differ in those.
Hashing whole runs raised a build of 4 million edges from 0.23 to 0.40 s of CPU. In pieces of 8,192 it took 0.25 and 0.33 s, against 0.23 and 0.31 without the hash, on a loaded machine.

**Test.** tests/python/test_pyg_edge_index.py compares seeded batches with `k_hop_subgraph`, and a GAT's outputs with those on the whole graph. PyG's own sampler needs pyg-lib, which the tests' environment lacks.

**Found on the way.** `LinkNeighborLoader` first sampled ahead in a thread, as `NeighborLoader` does. PyG draws negative links from PyTorch's global generator, so that thread raced the model's dropout, and a seed no longer fixed a run. With negatives and no workers it now samples in the batch's turn.
