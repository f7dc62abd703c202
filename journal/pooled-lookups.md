# Pooling the bags of many tables

**Problem.** The serving program took 3.3 times as long as on the parameter server, and 2.0 times with one `gather` for all tables. Each of 26 modules made a dozen calls of NumPy and PyTorch, and waited for its own misses.
`gather` copied a row for every id, though four in ten are repeats.

**Design.** One compiled call numbers each table's distinct ids, reads all their rows with `ff_read_rows` into a buffer that the thread keeps, and pools them with AVX2. The backward pass reuses the numbering.
All three modules use it. `max` and learned weights need the rows in the backward pass, so PyTorch pools those from the same distinct rows.

All figures are from 16 cores of a busy 32-core AMD EPYC VM, at a quarter of full scale. Seconds, for three alternating runs with the seed 2027:

| | serving, 4 servers | 32 servers | training, 4 servers | 32 servers |
|---|---|---|---|---|
| before, with a module for each table | 2.19, 2.52, 3.27 | | | |
| before, with `gather` | 1.49, 1.52, 1.57 | | | |
| a module for each table | 1.50, 1.56, 2.66 | 1.70, 1.71, 2.15 | 0.79, 1.01, 1.33 | 1.01, 1.45, 1.95 |
| a collection | 0.94, 1.11, 1.60 | 0.97, 1.04, 1.32 | 1.04, 1.06, 2.00 | 0.81, 0.89, 1.12 |
| parameter server | 0.65, 0.69, 0.79 | 0.88, 1.01, 1.05 | 0.21, 0.24, 0.24 | 0.20, 0.20, 0.21 |
| Valkey | 1.25, 1.26, 1.90 | | | |
| local, PyTorch's kernels | 0.42, 0.46, 0.50 | | 0.29, 0.34, 0.67 | |
| local, a collection | 0.30, 0.31, 0.32 | | 0.20, 0.20, 0.32 | |

The first two lines ran at another time, beside a parameter server that took 0.76. **Every target is missed.**
The last two lines show what the kernels give by themselves: 0.15 s in each program. In the median training run with a collection, the optimizer's step takes 0.55 s, the snapshot 0.38, the forward passes 0.11 and the backward passes 0.05.

## Where serving's time goes

A sample has 214 ids, and misses 26 rows. In one comparison its lookups took 41 µs, against 23 on the parameter server, and about 7 on local arrays. The profile is flat.
Of the program's time, finding hits takes 21%, of which the largest part is one stall on the row's first line. Waiting takes 11%, caching the misses 9%, numbering 4% and pooling 4%.

Separate runs differed by a third, so each trial below switched between its variants every 20 requests within one run. Two equal variants then still differed by 4%.

| tried | µs a sample, without and with | kept |
|---|---|---|
| Loading hits' lines and not copying them, which bounds what pooling straight from the cache could gain | 30.5, 30.3 | No. It would need a call that lends the cache's memory. |
| Huge pages for the buffer | 30.5, 30.4 | No |
| Prefetching a whole row with its header | 40.5, 43.7 | No |
| Copying hits after 512 lookups, not 4,096 | 40.5, 42.8 | No |
| Legs four times as long | 40.5, 43.8 | No |
| Not looking for a miss among the cached blocks | 40.5, 35.6 beside single modules; 30.5, 30.6 in a longer run without them | No |
| `link.gbps` of 200, in separate runs | 50.6, 51.6 | No |
| Servers' batch threads polling for 300 µs | 41.3, 49.0 | No |
| Reads of up to 128 KiB on the threads for short reads | 41.3, 35.8; with 26 modules 58.3, 45.1 | No. Other tenants' short reads would wait behind them. |

The last line shows the largest single cost: waking the batch threads among spinning ones.

Numbering takes 3.7 to 6.0 ns an id, with no branch on whether an id is new. Three separate passes took 4.2 to 6.1, and the parameter server's branching loop 3.3 to 11.5.

**Pooling cold rows at the servers** was counted, and not built. With an ideal cache a sample misses 17.5 rows. Summing those of one bag on one server leaves 13.1 on 4 servers, 15.3 on 8 and 17.1 on 32.
Most bags have one miss or none, and a summed row can't be cached.

**Lazy results**, which would give 26 modules one round trip, were not built either. A tensor that is filled later shows through `data_ptr` and extensions, and raises its errors in the wrong place.

Runs of 4 to 6 s turned out to be Valkey's doing: its I/O threads spun on two or three cores while it was idle. It is now stopped between its runs. The parameter server hardly noticed them.

## Lookahead

A module used to number and read its next batch in Python threads. It now only hints, which left loops at 0.51 to 1.02 of their plain time, where the threads gave 0.58 to 0.85. One table with batches of 100,000 ids lost its gain.
A table that is being trained gets no hints, since each step voids every block that it writes.

With every row cached, hints made loops take up to 1.43 times as long. Now a loop tries to do without them at growing intervals, and resumes at the first miss: 0.97 to 1.05 for loops of 120 to 500 batches.
Timing the loop both ways would also cover a single core and rare misses, but would make hints depend on noise.

## What testing found

336 random lookups and their steps were compared with `embedding_bag` in float64. They mixed every dtype, mode and form of input with strided ids, empty bags, local arrays and caches of one block.
One step missed the tolerance of 1e-4. It summed 28,000 gradients into one float32 row, where a plain float32 sum of equal terms is itself off by 1.4e-4.
A wrong id raises `IndexError`, and ids of floats `TypeError`, where PyTorch's `EmbeddingBag` raises `RuntimeError`.
