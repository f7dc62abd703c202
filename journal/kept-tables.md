# Tables that the cache pins by itself

## The problem

The graph program, written with plain `table[ids]`, took 4.5 times as long as on a parameter server that has the topology local. The topology is 72% of the job's cache, so it should have cost nothing after a while. But it came in 64-byte pieces: a million
misses to bring 64 MB, which then took 80 MB, and two dependent loads for each hit.

All figures are from that program at a quarter of its scale, on 16 cores of a virtual machine whose other cores were compiling. Equal runs differed by up to a half.

## Options

| option | outcome |
|---|---|
| Tell users to pin | A stored graph is one region with its weights, which doesn't fit. And programs that exist would gain nothing. |
| Let long batches fetch whole blocks into the block cache, by density, as short ones do | Not built. A hit there is three dependent loads and an event for the agent, and pages move to blocks only as fast as blocks are evicted and fetched again. |
| **The agent pins the table** | Chosen. A pin's hits are the cheapest, and its coherence with stopped and killed threads was already tested. |

It is the choice between renting and buying: the table is asked for once its misses have cost what all of it would. Programs count, since only they see misses. The agent decides and moves pages, 64 at a step, so no read waits for it.
The price of eight pieces for a block is an estimate, and was not tuned.

Each further rule answers a way in which that would waste the cache:

- A scan would have had the part behind it pinned. So the count starts again whenever the table's known end moves.
- A hot spot would have pinned, or kept, a large table. So both asking and staying need half of some sampled blocks to be read. Counting reads can't tell these cases apart.
- One batch of features is larger than the cache here, so a table is judged over three caches' worth of misses, not one. The price is that a new working set can wait that long.
- A new pin is empty, so rows that had been hits would have missed, at a moment that depends on the agent's timing. An unfilled block therefore leaves the lookup to the index.
  A table that is wholly cached as rows thus stays so, with their slower hits.

## What went wrong

The first version counted only pieces that were fetched. BFS stayed at 715 ms. Its earlier phases had read some of `indices` as blocks, and pieces that the block cache serves were not counted. I changed that together with the next point, and did not time them apart.

BFS asks for each list as consecutive ids, and each id had its own lookup, or its own entry among the repeats of a miss: 40 ns an id. Consecutive rows of one piece are now one excerpt. That is probably why it had become twice as slow with the new read path, though I did not profile the old one.

Two tests failed because an idle table was never let go: rows that are read once are never admitted, so nothing asked the agent for pages, and it never looked. Writers now ask after each quarter of a cache of misses.

The writer loaded no buckets ahead for a pinned region, since those had never had other rows. A stored graph's weights do, and that was 21% of a weighted walk's profile.

## Results

| ms | before, in two runs | after, median of five | parameter server |
|---|---|---|---|
| Uniform walks | 320, 420 | 104 | 44 |
| node2vec in NumPy | 700, 860 | 379 | 169 |
| BFS, on one thread | 720, 590 | 163 (median of three) | 79 |
| The program, over the parameter server's time | 4.5 | 2.0 | |

The last line includes a new loader, and threads for every store's BFS and PageRank. What remains is mostly misses of weights and features. That server moves a weight as 4 bytes, with no sum and no cache.

Pinned rows of a sealed region also skip the cutting into pieces (`reading/pinned_rows.cpp`). A random 4-byte row of a 64 MB table then takes 8 ns from Python.

## A wider window for long reads

With a cache of 15 MB and 50 µs of delay, a sample with its 120 MB of features took 500 ms, against 30 on local arrays. Windows follow from the cache's size, and can be as narrow as 128 KiB. Fixed windows of 512 KiB to 2 MiB halved four threads' time with that delay, and changed nothing without it,
but would take every job's memory for good. So a read's window now grows to an eighth of what it has already brought, and the pages are given back when it ends. The call then took 113 ms.
I had first dropped this idea, since full-sized caches have wide windows anyway.

## What testing found

**Runs of consecutive rows gave wrong bytes in padded regions.** A run was joined up to the end of its 64-byte piece, but a piece can reach into a block's padding. A table's own rows never fit there, which is why no test saw it.
Shorter ones do, as when a writable table of vectors is opened as single numbers, and then the padding was given for the next block's first rows. Reading the code suggested it, and 136 of 288 combinations of layout, row size, pin and call showed it;
none did before runs were joined. A run now also ends with its block. All six cases of `test_runs_of_values_pass_over_the_padding_of_longer_rows` failed without that.

All else held, on real processes on four busy cores, with every row compared:

| trial | count |
|---|---|
| Four forked workers of three threads read 13 sealed tables, with rows of 1 to 5,000 bytes, and a graph, by ids, runs, ranges, hints and started reads. Caches had 64 KiB to 8 MiB, and the hot table changed every second or so. | 160,000 calls and 760 million rows, beside 427 stops and 249 kills of workers, 16 agent restarts, 8 pauses of a server and 636 pins |
| A kept table is replaced or closed under three readers, or revoked or deleted while its agent runs, is paused or is dead | 16 times. No call that began after a revocation or deletion gave rows. |
| Four workers are stopped or killed half way through filling a kept table, and another table is then pinned | 190 times, with no refusal |
| Graph kernels on tables against the same on arrays: three sets of dtypes, sealed and writable, caches of 16 KiB to 16 MiB | 144 equal results |
| Ranges of each length from 1 to 520 bytes, for their checksums | 200 of each |

Twelve threads that each read 38 MB through a cache of 4 MiB had 16 MB of windows at the peak, and 144 KiB afterwards.

One weakness was seen only in the code. A process that is stopped while it copies a block into a pin keeps that pin's whole stretch of the table of pinned blocks, even after the pin has ended.
Two large ones could get a third refused with `FF_FULL` until one of them goes on. The 190 trials were aimed at that, and did not hit it.
