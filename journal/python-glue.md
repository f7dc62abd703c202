# PyTorch, PyG and DuckDB on tables

**Problem.** Each real job needed glue written by hand. With it, as multiples of all-local, inference in four workers took 2.6 to 3.4, training 5,
GraphSAGE 10, and a DuckDB scan through a file 7.5. The target is 1.25, and half of the time that Redis adds.

Times here are from `tools/python_programs`, on 12 cores of a machine whose other 20 were overloaded. All-local inference took from 0.8 to 1.5 s there, so
only large differences mean anything. Single runs are marked *.

## The baselines

- conda-forge's default PyTorch uses MKL, which picks a generic kernel on AMD. Slower arithmetic hides the cost of rows, so the figures use the OpenBLAS build,
  which is also 0.7 GB smaller. For the same reason GraphSAGE went from 128 hidden units to 32: its steps had been nearly all matrix products.
- A third of GraphSAGE's time is page faults, as malloc returns PyTorch's large buffers. With `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` raised for all
  three, local took 2.01 s, fairfetch 1.91 and Redis 2.45. fairfetch can beat local there only because its features are copied in another thread.
- Redis gets more than its users usually write: requests built by NumPy, a CLOCK cache whose index is free, this package's merging of ids and its thread that
  reads ahead, and no replica.
- All-local sampling is this package's own, on ndarrays. It took 3.8 to 4.7 ms for 512 seeds where pyg-lib took 10 to 14, so it is the harder baseline.

## Hints were not enough

I had expected a hint two batches ahead to close the gap. It removed the waits, with 1.2% of reads missing, and left the program at 2.5× of local. A cached row costs the
calling thread about 125 ns to find and copy and 40 ns to hint, all of it waits for memory. PyTorch's fused bag takes 28 ns for the whole job.

| inference, one worker | of local |
|---|---|
| no lookahead | 1.94* |
| hints from the program's thread (with MKL, and an earlier read path) | 1.90* to 2.49* |
| **a thread merges ids and hints batch n + 2, and another reads batch n + 1** | 1.19*; 1.03 and 1.25 in two sittings of three |

The thread could simply read two batches ahead, with no hints. That would send every row as demand, ahead of other tenants' guesses, so the rows still come as prefetches.
It reads early only from sealed tables. From any other it would miss a write made between the hint and the lookup, and a test checks that it doesn't.

### When hints cost more than they hide

Four workers took 5.2 to 6.4 s with lookahead, and 2.8 to 3.2 with none. The agent must cache and index every hinted row, under its job's one lock, while a row that is read is only handed over.
I had kept the hints for fairness, and never compared. Seconds in three runs, on 10 cores for one worker and 20 for four:

| the thread that reads batch n + 1, and | one worker (local 0.9 to 1.4) | four (local 1.2 to 2.0) |
|---|---|---|
| always a hint for n + 2 | 2.16, 3.08, 2.30; 2.06, 1.98, 1.61 | 4.81, 4.70, 5.46; 5.81, 5.47, 5.41 |
| never | 1.38, 1.48, 1.45 | 2.37, 2.36, 2.50 |
| never, and a second thread reads n + 2 | 1.61, 1.92, 1.52 | 2.55, 2.34, 2.45 |
| **a hint, but none for 64 batches after the program has had to wait** | 1.27, 1.36, 1.06 | 2.58, 2.54, 2.60 |

A program with time to spare still gets its rows as prefetches. One that waits for them was going to make them demand anyway.

## Training

The update is made in the backward pass, as TorchRec does. With a separate optimizer, a user who forgot it would train nothing and be told nothing.

| turning a bag's gradient into one for each distinct row, for 20,480 ids | ms |
|---|---|
| PyTorch's dense backward pass, which sorts | 7.8 |
| sparse, then `scatter_add_` | 2.3 |
| sparse, then `to_dense` | 2.2 |
| **sparse, then `index_add_` in float32** | 2.0 |

That took the program from 3.8* to 2.9 s. What is left of a step's gap is the add, 8.7 ms for 14,000 rows, and 5.4 ms to read again the rows whose blocks it invalidated.
Both could hide behind the next step, if the add were left running and the next rows were patched locally. I did not build that: `backward` would return before the step
was stored, a loop that ends early would leave a write pending, and other trainers' updates would be seen late.

### Hints that training voids

Each add invalidates its rows' blocks, so a hint two batches ahead met two adds before its lookup, and was worse than none. For 100 steps of 14,000 distinct rows, on ten cores:

| | ms in the lookup | the whole program, s | prefetches used |
|---|---|---|---|
| hint batch n + 2 | 6.5, 7.3, 6.1 | 3.34, 3.54, 3.41 | 79% |
| no hints | 5.9, 5.2, 4.8 | 3.52, 3.04, 2.84 | |
| **once batch n is read, hint n + 1 without n's blocks** | 3.0, 3.2, 2.8 | 2.71, 2.79, 2.49 | all |

What is left is the add: 7 to 9 ms, with or without sharers, through the agent's one thread.

## Sampling

The C++ loops take arrays and call nothing, and Python reads `table[ids]` between them. So one sampler serves tables, ndarrays and the Redis baseline, gives the same
result on each, and knows nothing of forks or restarts. A step costs some tens of µs of NumPy, which matters only for a few walkers. `ndarray.take` is used for local
features, as plain indexing had been 8 ms of a batch.

Walks alone are two dependent batches a step with no work to hide them behind, and an id of 4 bytes costs as much to fetch as a row. They are far from the target.

## Files

DuckDB asks the filesystem for the size before every read: 488 times in six queries. Each answer was an open and a close, 2.6 ms if the node holds the region and
12.7 ms if not.

| DuckDB, against 1.0 to 1.2 s for a local file | s |
|---|---|
| every question goes to the controller | 4.3* |
| `size` answers from the file that is open | 3.1* and 3.4 |
| **and `info` keeps its region open for half a second** | 2.9 |
| the same with `disable_parquet_prefetching` | 12.4* |
| a local file through fsspec, with no fairfetch | 2.1* |

The read path's pipelining of long batches then took it to 2.2. A cache of names would save the remaining opens, and give a replaced region's old rows, so there is none.
For the same reason a file's time is always now.

### Reading ahead

I had taken DuckDB's path through Python for the whole gap. With each read answered from a dict, and opens made free, it took 1.03 to 1.10 s against 0.91, and pyarrow no more than local.
With a copy into a new `bytes` they took 1.07 to 1.35, and 1.6 against 1.0. So half of pyarrow's gap was page faults on its new buffers, and half was waiting: it reads a row group, at 1.1 GB/s, and
only then decodes it. The predictors fetched 5% of its blocks early.

| on ten cores, in s | pyarrow (local 1.1 to 1.2) | DuckDB (local 0.9) |
|---|---|---|
| as it was | 1.74 to 1.97 | 1.67 to 2.13 |
| `MADV_POPULATE_WRITE` on the new buffer | 2.13, 2.14 | 2.07, 1.74 |
| the same, with huge pages | 1.95, 2.01 | 1.80, 1.85 |
| malloc told to keep its memory, which a library mustn't do | 1.70 | 1.56 |
| hint the next row group | 1.74, 1.79 | 1.72, 1.59 |
| both of those | 1.53 | 1.50 |
| other threads make the next reads, as demand | 1.21, 1.26, 1.23 | 1.49, 1.68, 1.66 |
| **the same, hinted, and copied as the blocks arrive** | 1.20, 1.18, 1.20 | 1.65, 1.62, 1.76 |

Hints alone run an eighth of the cache ahead, which was half a row group. A thread that copies the blocks out moves that window on, and takes the page faults too. It costs nothing to leave them
prefetches, so they don't go ahead of other tenants' until the program waits. DuckDB takes only `bytes` of the exact length, so the guess must be exact: the chunks come from the footer.
Only sealed regions are read ahead.

| also tried (e101631) | outcome |
|---|---|
| The next equal piece of any other file | Dropped. With pieces of 1 MiB, hashing went from 0.49 to 0.33 s, but a bare copy from 0.29 to 0.36. At 64 KiB both took twice as long. |
| Chunks from 64 KiB | 256 KiB was kept. With row groups of 20,000, DuckDB took 6.4 s against 4.7, and 4.3 with no reading ahead. |
| 1, 2 or 4 threads | No difference beyond the noise, but with one, a fifth of the guesses had not begun in time. Four were kept. |

What is left for DuckDB: it opens the file eight times a query, at 2 to 4 ms each and one at a time; a query reads up to 300 MB in what would be 0.18 s, which is more than one job
receives; and with small row groups its own path is the limit. With groups of 122,880 rows a *local* file took 1.95 s through fsspec against 1.28, and with 20,000, 4.6 against 1.5. That needs an extension in C++.

Hinting the next slice of a long read made it slower: 384 MiB in slices of 4 MiB took 775 ms against 562, or 533 against 268 with prefetching off.

## The worst gap in `table[ids]`

From 1 to 100,000 ids, Python adds nothing measurable to the C++ call beyond its first 0.2 µs. The gaps were in the forms of ids that these libraries hand over. In µs, cached:

| ids | read before | after | hint before | after |
|---|---|---|---|---|
| a NumPy integer, as a loop over an array gives | 8.6 | 0.5 | 5.4 | 0.3 |
| a list of 16 of them | 11.2 | 2.5 | 8.5 | 0.8 |
| a tensor of 16 | 11.2 | 3.8 | 8.6 | 2.6 |
| a column of 16 | 9.1 | 3.2 | 6.8 | 1.7 |

The compiled module now takes NumPy's integers, and converted arrays are no longer checked twice. Hints of one missing row, back to back, still take 11 µs each, and
hints of 16 take 44, probably as the agent sends each on by itself. A cached batch of 100,000 took 94 ns a row, and up to 330 in the job that had stored the table, where NumPy takes 35.
