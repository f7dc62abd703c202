# Benchmarks of programs that read rows

**Problem.** `bench` and `sim` replayed only traces of blocks. Their "embedding" and "graph" jobs touched 4 KB where a
real program wants 128 to 400 bytes, so the headline said nothing about two of its three classes, and no promise had
been judged with rows on a link.

## What a job of rows is

It gathers a batch, hints the next, computes, and writes some rows back. The ids come from the programs that the
comparison with memcached uses, and are worked out beforehand at 4 bytes a row, so that drawing them is not timed.

- **A row is checked as a block is.** Its words follow from its table, number and version, so the checker of stale reads
  needed only another key. That is why updates are `ff_scatter` and not adds, which leave no version to check, and why
  they need rows that never span blocks, which are not written atomically.
- **Whether a batch waited** is known only to the library. `ff_stats` waits for the agent, so the bench reads the
  thread's own count of misses. Judging by a batch's time was the alternative, and would have put long batches of hits
  among the demand reads.
- **Each such job has a thread.** `ff_gather` has no asynchronous form, and would hold up its neighbours' think time.
- **`off` drops the hints.** Otherwise the baseline for p99 would itself be prefetching.

## True sizes in the simulator

The simulator fits 900 jobs because its blocks are 16 bytes. A row is longer than that. Only the last way was built:
the others fail on paper.

| way | why not, or what it costs |
|---|---|
| Whole blocks in any scenario with rows | No product change, but Tarnwell's 15 million or so blocks, twice, are over 100 GB. |
| Rows shortened 256 times too | A record's 16-byte head, the 64-byte least piece and a message's 16 KB would all need scaling. The cache and the wire would then be a model, and not the product. |
| Short blocks at servers, whole ones at nodes, translated between | The scheduler charges by the pieces' length, and checksums would be made up on the way. |
| **A block's length goes by its region** | About 30 lines in the server. Tables are real from the store to the program, and other regions stay short. |

A frame is still 4 KB of address space, but a short block is packed elsewhere and touches none of it. Tables are loaded
first, so that their frames lie together. The library's part of a gather is written again for the simulator, on the
production cache reader, since the real one waits on shared memory. It always asks for pieces: it does not measure density.

## The first thing that it found

Four tenants kept a 1 Gb/s link full: rows and blocks, each at 100% and at 15% accuracy (`tests/sim/rows_test.cpp`). Three got
their shares. The tenant of rows at 15% was **88% off**. Its accuracy, by 100 ms, went 0.05, 0.08, 0.10, 0.15, 0.28, 0.28,
0.09, 0.05, and for 400 ms at a time it got nothing. Pieces settled strictly oldest first, which is cheap, and right for
a program that reads all its hints. With any unread piece in front:

- every use behind it was reported only when it expired, 200 ms later, so accuracy lagged and swung;
- that expiry was taken to mean that the program had stopped reading, and all its waiting hints were dropped.

Now the agent's look at a job, once a millisecond, also follows the reader past unread pieces, and a program has stopped only if it
used nothing for 200 ms. Accuracy stays at 0.15 and the error is 0.1 to 0.2%. The two were mended together, and the link's
controller changed between the two measurements. Following the reader on every arrival would cost up to 1,024 looks for
each message of 64 pieces, on the fast path.

## The old side

The same bench sources are compiled into bdab308 (`tools/previous_release/port.sh`). Starting its daemons from the new
program would have needed the old library, launcher and configuration in one binary with the new. It hints a row's blocks,
as its `table.hint` did, and updates rows by reading and writing their blocks in one batch each. That is right only for one
writer, so the main job's trainer has its table to itself, which favours the old side.

## The main job

`scenarios/mixed.toml` at 7fd28c0 against bdab308, on 32 cores. Jobs of rows took 0.22 to
0.37 of their time, for an aim of 0.2, and jobs of blocks 0.56 to 0.97. At 50 µs two pairs of runs ended before the time was up: the
last job ended after 3.9 and 3.7 s, against 11.7. Compute alone is 0.8 s, or 0.07 to 0.12 of the old times. The old side's jobs
fetched 630,000 to 720,000 blocks a second over a run, of the links' 1.5 million. Its flooder's part was not measured, so it is
**not shown that the links were full**.

- **A fresh cluster is slow at first.** Three runs on one cluster at 20 µs, on a noisier machine: the batches' p99 was 5.0 to 9.3 ms in the
  first for all but the walks, and 0.7 to 2.1 ms after it. Jobs of rows took 2.7 to 4.6 s, and then 1.9 to 3.9. A server checked and summed a whole block
  when its first piece was asked for, on the thread that serves everyone. That is inferred from the code and this difference, not
  from a profile. Sums have been derived ahead since 056bc2e: see the next section.
- **So `--promises` flatters its first pair of runs**, whose baseline is the cold one: ratios of 0.2 for batches. Use `--repeats`.
- **p99.** With the rivals, the worst ratios were 1.36, 1.91 and 1.58 at 5 µs, 1.16, 1.63 and 1.75 at 20, and 1.33 at 50. Each first
  figure has the cold baseline. The worst were the hash join's misses and sampling's batches of 640, whose nodes also take in a
  rival's rows. I took that for the cause, but on the noisier machine it broke with rivals of blocks alone too (1.14, 4.00), and with
  no rivals (1.12, 1.53). The simulator, which has no processors, gives 1.01 for a like scenario at 1 Gb/s. There was no control of off against off, so the cause is open.

## The main job again

At 0c8525a, alternating with bdab308 on 32 cores. docs/performance.md has the medians. No read was wrong. Seconds, least to most of three runs:

| job | 5 µs, old | new | 20 µs, old | new | 50 µs, old | new |
|---|---|---|---|---|---|---|
| serve-hinted | 8.18-9.67 | 1.82-2.24 | 9.29-9.72 | 1.98-2.04 | 6.55-8.92 | 1.82-2.00 |
| serve | 8.86-8.97 | 2.24-2.46 | 9.71-10.25 | 2.31-2.51 | 9.32-10.02 | 2.57-2.63 |
| train | 10.07-10.42 | 2.92-3.19 | 9.91-12.27 | 3.28-3.47 | 9.13-11.23 | 3.31-3.42 |
| sample | 6.13-6.60 | 1.82-2.03 | 6.96-7.88 | 1.88-2.03 | 6.83-7.89 | 2.01-2.14 |
| sample-features | 6.58-6.81 | 2.22-2.43 | 6.86-7.63 | 2.33-2.48 | 6.78-7.55 | 2.43-2.51 |
| walk | 7.52-8.45 | 1.88-2.08 | 8.01-9.11 | 2.26-2.34 | 7.89-8.68 | 2.53-2.57 |
| row-groups | 4.08-4.77 | 2.61-2.90 | 4.39-4.82 | 2.79-3.03 | 4.40-4.69 | 3.27-3.37 |
| hash-join | 2.00-2.09 | 1.73-1.86 | 2.08-3.05 | 2.10-2.35 | 2.89-3.28 | 3.01-3.23 |
| propagate | 1.92-3.05 | 1.54-1.73 | 2.37-2.79 | 2.20-2.23 | 3.23-3.73 | 2.95-3.12 |

- **Nothing since 7fd28c0 has moved it.** Jobs of rows took 1.96 to 3.32 s at 20 µs then, and 1.97 to 3.31 now, each within 4% of its old figure.
- **A fresh cluster is still slow at first**, so deriving sums ahead did not cure that. With the rivals, the median p99 ratio was 0.62 and 0.63 in
  each cluster's first pair of runs, and 1.32 to 1.39 after it.
- **p99 broke in every warm run**: 1.94 and 1.73 at 5 µs, 2.15 and 1.83 at 20. The hash join's misses went from 106-154 µs to 197-282, and broke it
  in all four. Batches of 640 or 1,024 rows came first or second. There was again no control, and 50 µs was not run.
- **`drill incast --length 0.25`, once.** `one-server`: a p99 ratio of 1.35 with a control of 1.32, a link 68% full, a phase 1.51 times its
  ideal, and a longest read of 461 ms, which is unexplained. `one-node`: **1.96** with a control of 1.04, 94% and 1.11. The bystanders made 3,017 and 2,178 reads.

## A second finding, on real processes only

Both rivals of rows lost their whole share after a second. Their table was only twice their cache, so the library's measure of density
chose whole blocks for short gathers, even of rows that were cached as hinted pieces. Hits became demand reads of blocks, and the pieces waste.
The flooder made it worse: it never saw a row that came in a block, and waited 20 ms for one that had been overtaken. Those two are mended. The
main job's rivals have a table four times their cache.

## Tarnwell

240 of its 900 jobs now gather rows, and two of its six rivals hint them. It takes 14 GiB. At a twentieth of its size and with no flooders it fetched 2.5 million blocks
a second, with a server's death and no wrong read. The full run was stopped at 29% after 43 processor-minutes on a crowded machine, so it has no verdict.
