# Graph kernels that read in batches

## The problem

`Graph` drew edges only evenly, and each step of a walk went through NumPy with the GIL. Users wrote weighted walks and node2vec themselves. The kernels had to run on tables and on ndarrays,
on a read path that is going to change, and give one result for a seed.

All figures here are rough: real processes over loopback, on a 32-core VM whose load was 40 to 110. Local times varied by a third between runs, and far ones by more than twice.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How do kernels read? | One call, `Column::read`, for ranges of any lengths. It covers them with aligned 64-byte pieces, or with blocks where they are long or dense, in two `ff_gather`s. | A call each for single values, pairs and lists. The cache finds a piece only by its start and length, so they wouldn't share what is cached. |
| How do they wait? | A thread moves 16,384 walkers of a far graph together, or 1,024 of a local one, and takes new ones as others finish. `ff_gather` copies hits while its misses travel. Computing overlaps waiting only across threads. | Hinting one half of the walkers while the other computes. Not built: an agent caches hinted pieces at 2 to 3 million a second ([rows](row-benchmarks.md)), which is less than it serves on demand. |
| Where do random numbers come from? | SplitMix64, named by the seed and the vertex's place, or by the walker, the step and the trial. | One stream for a call, as before. Its result would depend on the threads and the batches. |
| How does Ctrl-C get in? | The calling thread takes the GIL every 100 ms and checks for signals. | Short calls from a Python loop. One step at a hub can be long. |
| What about other stores' arrays? | A callback, on one thread. `tools/python_programs` gives `Graph` a client of Redis. | Refusing them, which would have ended that comparison. |

## What each change gained

On 2.5 million vertices and 64 million edges, with one thread. Each figure is the median of a run, and runs alternated.

| change | case | before, ms | after, ms |
|---|---|---|---|
| Draw and number a hop in place, and inline the check of an id. Page faults had been 30% of the profile. | 1,024 seeds, fanouts of 15, 10 and 5, local | 83, 86 | 49, 63 |
| Inline that check | 32,768 walks of 20 steps, local | 42, 44 | 32, 37 |
| Move a group of weights as one piece, not as lines | the same by weight, with far edges | 1,248, 1,275 | 1,165, 1,240 |

The last is within the noise, but it cut the reads from 1.76 to 1.31 million.

## Old against new

Milliseconds, as the median of three alternating runs on one thread. Neither graph was used for the changes above. A far graph has a quarter of its bytes cached. The old samples and uniform walks are the
earlier `Graph`'s, and the rest are NumPy's, from `tools/whole_programs/graph_kernels.py`. Those are told that no weight is above 1 and that the lists are sorted.

| graph | call | local, old | local, new | far, old | far, new |
|---|---|---|---|---|---|
| 400,000 edges; 8 seeds, 256 walkers | sample | 0.29 | 0.26 | 7.3 | 5.1 |
| | uniform walks | 0.67 | 0.25 | 18 | 11 |
| | weighted walks | 1.9 | 0.61 | 46 | 36 |
| | node2vec, p = 2, q = 0.5 | 9.3 | 0.97 | 352 | 39 |
| | neighbours | 0.037 | 0.042 | 0.86 | 0.47 |
| 50 million edges; 512 seeds, 16,384 walkers | sample | 45 | 35 | 218 | 171 |
| | uniform walks | 22 | 18 | 470 | 297 |
| | weighted walks | 39 | **83** | 864 | 500 |
| | node2vec | 108 | 85 | 2,270 | 917 |
| | neighbours | 10 | 2.5 | 59 | 44 |

The bold figure was the worst gap. Its profile was 28% in loading groups of weights, which can span three cache lines, of which two were prefetched. Prefetching the middle too took 32,768 walks on that
graph from 110, 139 and 147 ms to 94, 103 and 113, and cost uniform walks about 2 ms of 31. Looking 32 ranges ahead, into the second-level cache, was worse: 116 to 121. NumPy's rejection still wins that case.

I expected the kernels to close more of the gap between far and local. They don't, because it is misses: a uniform walk missed on 96% of its reads of `indices`, and on a tenth to a third of `indptr`'s, at 0.6 to 1 µs each on that
machine. Keeping `indptr` local took 32,768 walks from 714 to 501 ms. A far call is 5 to 18 times a local one on the large graph, where 1.5 is wanted, and only a cheaper miss can change that.

## On the read path of rows and ranges

The two first choices above were made again once `ff_read_rows` existed. `Column` now asks for exactly the values or ranges that it wants, and joins those that touch. Its own covers had taken 3 to 4% of a profile, and had hidden from the
cache that the rows are short, which [kept-tables.md](kept-tables.md) needs to know. Figures here are medians in ms, on 16 million edges, on 16 cores of a machine whose load was 80 to 140.

**Starting the next batch early.** `ff_read_rows_start` lets a thread compute on one batch while the next travels. I expected that to hide most of a weighted walk's misses.

| 25% local | no batch ahead | batches of 4,096 ranges | of 2,048 |
|---|---|---|---|
| 32,768 weighted walks, 1 thread; 4 threads | 245; 72 | 235; 93 | 328; 107 |
| node2vec | 303; 89 | 328; 114 | 362; 140 |
| A weighted sample | 117; 51 | 99; 45 | 114; 48 |

Calls that start nothing differed by up to 10% between these columns too. One thread moves all of a process's started reads, two at a time, which probably explains why four walking threads lose. The loser is the commit "Read a graph's values and ranges as rows,
with the next 4,096 under way". Now only reads of over 2 MiB or 65,536 ranges start their next batch. That was level with starting none, with 50 µs of delay and at 5 Gb/s too: it is there for slower paths, and has no measured gain.
A thread's walkers share each round trip, but don't compute during it. With 5% local and that delay, waiting was 20% of uniform walks and 51% of node2vec's. Several crowds on a thread, as coroutines, could hide that. They were not built.

| other change | result |
|---|---|
| A sample's vertices are numbered through an array, where the graph has at most 16 vertices for each | Hashing had been the largest part of a sample, at 26 ms under the profiler. A whole sample now takes 11 to 16. |
| Searches of far lists read 128 values at once after their first or second guess | node2vec at 5% with delay: 317 before, 283 and 329. At 25%: 87 before, 93 and 93. Not kept. |
| The pass over all lists reads `indptr` as a range | By ids it had left all of `indptr` cached as rows, which then never missed, and so never filled its kept blocks. Later uniform walks went from 2.2 to 1.3 times the local time. |
| A summary of 4 or 8 bits an edge, to decide most weighted draws without their weights | Not built. With 8 bits it and the topology don't fit in a quarter of the benchmark's bytes, and either needs a new format. |

**The floor.** A local uniform step takes 40 ns here and a weighted one 135. A missed group of weights adds about 285 ns, and a row of features about 200 more than its local copy. In the profiles no function had much over a tenth of that: it is the lookup, the check for repeats,
routing, the sum, the door and the copy. So 1.5 times the local time is reached only where nothing misses.

**The whole program.** Its best variant first gave each of four threads a whole batch and a buffer. Faults on those buffers made sampling take 376 ms on local arrays, and 419 far. One lasting buffer, as the parameter server has, gave 109 and 307.
I also gave the parameter server's NumPy kernels four threads. BFS and PageRank gained (97 to 74, and 152 to 61), so every store now runs those on threads. Sampling and the weighted walks lost up to three times, and stay on one.
In five runs the server then took 606 to 788 ms, these kernels on local arrays 281 to 362, and on far ones from an empty cache 592 to 798. So the kernels and their threads are worth 0.48, and far memory gives back a factor of 2.0, two thirds of it in the sampling phase, which also fills the cache.

## Tests

`tests/python/test_graph.py` compares one seed's results across places, dtypes, strides and thread counts. Its test of Ctrl-C once ran for ten minutes: a shell starts a background job with SIGINT ignored, so Python had no handler. It now installs one.
