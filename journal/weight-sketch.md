# A sketch of far weights

## The problem

In the main job the graph program fetched 2,389 MB, and the parameter server 1,597 with the same loader. Counting each phase's bytes put the difference in the walks: about 9.5 million draws each read their group of weights, which is
106 bytes on average with its share of headers, or about 1,000 MB in all. The weights themselves are 64 MB, and the cache had 23. Each of those reads is also a miss, which costs the program about 285 ns, and the agent and a server more.
So reading fewer bytes for each draw would not have been enough: the reads had to go.

## Options

The shares are worked out, not measured, except for the one that was built.

| option | bits an edge | draws that read | why not |
|---|---|---|---|
| Reject against the group's greatest weight, as the NumPy kernel does | 1 | 1.8 reads each | A short row moves as 64 bytes, so it saves no bytes, and it has more misses. |
| Round each weight up to 4 bits of that, and read it only if the draw falls in its last step | 5 | 11% for the benchmark's weights, and two reads for each draw if one edge is heavy | It depends on the weights. It also maps random numbers to edges in a new way, so local graphs and stored ones would all have to work the rounding out, to give the same walks. |
| Lay the whole steps of all edges first, and their remainders last | 4 | 12% | The best for its size, for any weights, but the mapping would depend on the number of bits. Then a seed's result would depend on `local_bytes`. |
| A byte for each edge's running share | 8 | 8% | Simple, but a fifth as exact as the next for its size, and there is no smaller or larger form. |
| **The running shares in Elias and Fano's code** | 2 + L | 2⁻ᴸ, for any weights | Chosen. It only answers sooner what the weights would, so no seed's result changes, and L can follow the room. |

## Where it lies

| option | outcome |
|---|---|
| In the stored graph, as the marks are | It needs a new format, and graphs that are stored already, or made of three tables, gain nothing. If it doesn't fit in the cache, a draw misses on it instead, and there is no gain either. |
| Made with the marks, and kept for good | In the main job it would take 20 of the 23 MB in which the loader keeps features, which costs 20 MB for each batch: 560 MB, to save 64. |
| **Made when the draws have paid for it, in a [reservation](reservations.md)** | Chosen. It costs one pass over the weights. A loader or a pin takes its room, and it is then paid for again. |

The price counts draws, not misses, so that a first large call can buy before it has moved anything. That is wrong where the cache would have held most of the weights anyway: see the results.

## Parking

With the sketch a round of walkers still had some 30 draws that needed the network, so each step still took a round trip. And the crowd had to be 16,384 walkers to share it, whose state doesn't fit in a core's cache.
Now such a walker is parked, and the crowd is as small as a local one. A call then has about three round trips. This is only done if the lists are local: otherwise each round waits for them anyway, and the parked walkers' remaining steps would add rounds.

On one thread of a busy machine, seven calls of 32,768 walks took 0.91 s of CPU without parking and 0.65 with it, or 1.36 and 0.97 for node2vec.

## Results

In the main job the walks now move about 70 MB, nearly all of it the one pass, and take 0.6 s where the parameter server's take 2.7.

These graphs were not tuned on. They have log-normal weights with a sigma of 2, and a quarter of their bytes and their features' local. Each figure is of release 0.5.0 and then of this, over loopback, on one thread, in one run each.

| vertices, edges | calls, walkers | ms a call | MB in all |
|---|---|---|---|
| 40,000, 0.6 million | 200, 256 | 0.7 to 0.6 | 5 to 5 |
| 100,000, 4 million | 30, 2,048 | 9.9 to 8.1 | 36 to 35 |
| 1.5 million, 15 million | 40, 4,096 | 31.9 to 26.5 | 154 to **210** |
| 400,000, 20 million | 12, 16,384 | 257 to 127 | 277 to 197 |

In the third the cache had room for most of the weights, and the run ended before the pass had paid.

## What is left

- Drawing without replacement reads a short list whole, and needs each drawn edge's exact place in a long one. It doesn't use the sketch.
- With under 4 bits of room for each edge there is no sketch, and each draw reads its group as before. A sketch of only some lists would help in proportion.
- A p below 1/3 finds each step's chance of going back from the weights.
