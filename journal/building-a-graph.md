# Building a graph that doesn't fit

## The problem

An edge list comes once, in any order, and its length is not known until it ends. The graph must appear whole or not at all, and local memory must not grow with the edges.

## Options

Only the chosen ones were built.

| question | chosen | rejected, and why |
|---|---|---|
| Where does it lie? | One sealed region, with a header. The seal is the only moment at which anything appears. | A table for each array. Three names can't change hands at once, and a killed build would leave some. |
| Where do edges wait? | Private regions, which go with their process. Each is a quarter of all before it, since the total is unknown. | Local files, which a killed build leaves, on a disk that the node may lack. |
| How are they ordered? | Runs of 2 MiB are radix-sorted. The merge reads their blocks in the order of their first keys, and sorts each batch with what was left from the last. | Counting degrees and writing each edge to its place, which is a patch of 4 bytes for every edge. Merging by windows of vertices, which must hold a whole hub, and needs an offset for each run in each window. |
| Which dtype do weights get? | float32 if that holds them all exactly, and else float64. They wait as float64. | The first chunk's, which would round a later one's. |

What waits in the merge is at most a block of each run, so 1/512 of the records, and the first keys are as much again. That does grow with the edges, but nothing is kept for each vertex.
The price is that repeated edges lose their order.

## Figures

32 million edges in random order, on four servers over loopback, on a busy machine, once: 4.4 s without weights and 6.5 s with. Of the 6.5, writing took 2.7 s, sorting 1.1, reading back 0.9 and the marks 0.4.
Nothing overlaps, so a second thread for the writes is the next thing to try.

`tests/python/test_graph_build.py` builds 8 million edges, half of them one vertex's, and requires that the process grow by less than 32 MiB. It also kills a build at each stage, and holds a graph of format 1 that is written from the manual.
