# The rows of a loader's coming batches

## The problem

In the main job a batch has about 300,000 of 625,000 vertices, or 120 MB of features, and the cache has 23 MB beside the topology. A cache that small hits almost nothing, so 28 batches are 3,360 MB.
The benchmark's own loader copied the rows that the last batch had, on both sides, which left about 1,400 MB. Users of our loaders had not even that. With the future known, the least is 900 MB.

The program's 2,389 MB were those features, and about 1,000 MB of [weights](weight-sketch.md).

## The design

| question | chosen | rejected, and why |
|---|---|---|
| Which rows stay? | Each new batch claims rows of the earlier ones, the nearest first, while they fit in every step between. That is Belady's choice, made with no future beyond that batch. | Evicting by next use, as the rule is usually put, needs a map from each id to its next batch, and a heap. The map of a table with 100 million rows would be larger than the room. |
| When are rows copied? | Out of a batch before the program gets it. | From the last batch when the next is wanted, as the benchmark's loader does. Programs change `batch.x` in place, and the next batch would have had the changes. |
| Where do kept rows lie? | In an array for each pair of batches, within a [reservation](reservations.md). | Slots with a free list: more code, and a reservation that shrinks would have to move them. |
| How far ahead? | Two batches, and one more whenever room was left and the farthest gave a 64th of the rows, up to eight. | A fixed eight. A sample is 13 MB here, so those would take five times the room that they fill. |
| How are coming rows read? | By started reads, which are prefetches until the program waits. A large batch has four, since one thread takes in only about 1 GB/s. | Plain reads in threads, as the benchmark's loader has. They would pass for demand, which nobody waits for. |
| What if something fails? | Each batch counts the rows that it lacks, and only a whole one is given out or passed on. Any other is read again in its turn. | Marking the batches that a failure spoils, which is right only if no path forgets to. |

Writable tables take no part: they are hinted, and read in their turn. Each batch reads at least its first row, so a loop ends when its table is deleted or revoked, though it could copy all.

## What each change gave

The graph program of the main job, without the other programs, at 4 Gb/s, seed 1, one run each. Its hosts had cores of their own but for the first row, and other cores of the machine were compiling.

| change | flooder | seconds | of that, sampling | MB | the program's CPU seconds |
|---|---|---|---|---|---|
| Release 0.5.0, on shared cores | no | 10.1 | | 2,389 | 17.3 |
| The parameter server | no | 7.7 | 3.6 | 1,597 | 10.8 |
| This loader and the sketch, on the daemons of 0.5.0 | no | 6.2 | 4.2 | 1,139 | 12.1 |
| Parked walkers, and servers with no false path limit | yes | 4.4 | 3.0 | 1,157 | 9.4 |
| Rows are passed on while the network is awaited | yes | 4.5, 5.3 | 3.0, 3.7 | 1,158 | 10.2, 11.4 |
| Buffers are used again | yes | 4.9 | 3.5 | 1,157 | 9.3 |
| A long read's window widens at once, and daemons poll less | yes | **4.0** | 2.5 | 1,155 | 8.0 |

The last row has two changes, which were not timed apart. The two before it show no gain by themselves, because each only uncovered the next limit:

- I took the 30 ms of copying after each batch's arrival for the gap, since the link then carries only prefetches. Moving it changed nothing.
- A trace then showed single copies that took 180 to 370 ms, where most took 20. They were faults on a fresh array of 120 MB. With buffers used again the longest of a run took 56 ms.
- The trace then showed 38 MB taking 100 to 125 ms, against the link's 80. A job with 23 MB gives its fifth desk a window of 128 KiB, and a read widened that only by what it had brought, and only in its first half.
  So a read that was hurried half way never did. Now it goes by what is still to come, and a batch takes 75 to 80 ms.

On seed 5, beside the flooder, two alternating runs took 3.75 and 3.72 s against the parameter server's 8.62 and 8.91, with 1,164 MB against 1,596, and 8.5 CPU seconds against 9.8.

## Graphs that it was not tuned on

Over loopback, on 14 cores, with a quarter of the bytes local and nothing loaded at first. Each cell has the ms for a batch and the MB in all, of release 0.5.0 and then of this, in one run each. Before `batches`, a program called `sample` and then indexed its table.

| vertices, edges, floats | seeds, fanouts | `Graph.batches` | `NeighborLoader` | why |
|---|---|---|---|---|
| 40,000, 0.6 million, 128 | 32; 10, 5 | 1.4 to 0.9; 106 to 107 | 1.1 to 0.8; 107 to 106 | A batch is under 1 MiB, so it is only read ahead. |
| 1.5 million, 15 million, 64 | 512; 10, 10 | 11.9 to 8.2; 309 to 307 | 8.4 to **9.0**; 299 to 311 | A batch has 2% of the vertices, and shares under an eighth of its rows. Matching them is wasted. |
| 100,000, 4 million, 768 | 256; 10, 5 | 21.1 to 11.4; 755 to 448 | 17.6 to 11.8; 780 to 449 | |
| 400,000, 20 million, 128 | 2,048; 25, 10 | 107 to 77; 1,074 to 360 | 73 to 72; 1,117 to 359 | The one thread that samples is the limit. |

## What the alternative could take

All of it. The plan needs only the batches' ids, so a parameter server's loader could keep rows by the same rule, and its kernels could keep the same sketch. Its bytes would then be about ours.
That was not built. By its bytes, its sampling would fall from 3.6 s to about 2.3 on an idle link, and it would still share each link with the flooder by connection.

## What stands in the way

Sampling moves about 1,070 MB, which is 2.15 s of the link, and takes 2.5. The first batch has nothing to copy, and the marks and the sixteenth that the cache keeps leave 21.5 of the 27 MB that the least bytes assume.
The other phases take 1.4 s, and are bound by cores. The program runs them one after another, so nothing hides them.

Over loopback the program takes 0.54 to 0.60 s, against the parameter server's 0.64 to 0.68. On seed 5 it was 0.54 to 0.65 against 0.61 to 0.64, so a ratio of 0.87 to 1.0, where 0.8 was wanted. Sampling takes 0.30 against 0.20, since only this side starts without its topology, and four batches are too few to fill the pipeline.
Pinning the topology first, inside the timed part, gained no more than sampling on four threads did, which is 0.03 to 0.06 s. PageRank takes 0.075 against 0.05, because each round copies the edges out of the cache.

In a profile of sampling, the program's CPU went to copying rows (16%), waiting for answers by polling (14%), taking misses in (about 14%), drawing (10%), the stand-in for a model (7%), zeroing fresh pages (4%) and matching ids (2%). That was before buffers were used again, and before the daemons polled less.
