# A scan travels in extents

**Problem.** One thread scanned at 18 to 25 Gb/s. The planner's profile was flat: no function had over 7%, and every one ran once for each block.

**Decision.** A run of up to 32 blocks is one message and one record of a fetch. The predictor takes a scan's reads many at a time, a batch reports
a run as one event, and admission and accuracy hear of a run once. Couriers receive it straight into spare pages and check it there.

The cache and the eviction rule still have an entry for each block. An entry for a whole extent would have to be split at an invalidation, a small turn,
a gap or a second use, in each of its states. By the profile the tables cost about 0.3 to 0.5 µs a block, which is near the 0.55 µs that 60 Gb/s allows,
so it was not built.

## The predictor

A run never got more than about 160 blocks ahead. The cap of 256 seemed to be the cause, but raising it left 158. Each new length of a run is a
new context, and the run's own open attempt counted there as a failure, which outweighed its real risk. A scan now counts its attempt after it has chosen
its depth. Whole extents from a depth of 64 blocks made slow readers' blocks late (`merge_join` 5% slower in `evaluate`), so they begin at 128.
The mean over the tuning traces went from 0.343 to 0.344 of the time without prefetching.

## Measured

Gb/s of one thread over 512 MiB, with a cache of 64 MiB, four servers and no emulated link, on 16 cores of a machine whose load was about 80. Each cell is the range of
one run's passes after the first. About 9% of the reads hit.

| | before | the predictor alone | all |
|---|---|---|---|
| `ff_read` | 24 to 25 | 25 to 36 | 29 to 53 |
| batches of 16 | 25 to 27 | | 40 to 47 |
| batches of 256 | 25 to 29 | 24 to 25 | 27 to 33 |
| ranges of 4 MiB | 25 to 27 | 20 to 23 | 35 to 38 |
| scattered batches of 256 | 15 to 17 | | 19 to 22 |
| CPU seconds for a GB, of the first four | 3.9 to 4.6 | 3.5 to 4.9 | 1.4 to 2.1 |

At a load of 170, `ff_read` gave 7 to 14. On an emulated link of 25 Gb/s it gave 3 to 20, and ranges of 16 MiB 18 to 27.
The targets of 60 Gb/s, 95% of that link and 0.7 s of CPU are all **missed**.

## What went wrong

- With four servers on 16 cores, scattered batches fell to 3.5 Gb/s. Rate control was the first suspect, but had set no limit. About 22 threads were polling
  on those cores. With one server the same code gave 27, and with servers whose bulk threads sleep, 20.
- Traces of short runs got slower on real processes, where the target was 0.85 of their time. `btree_ranges` took 1.6 to 2.0 times as long, and `row_groups` 1.1 to 1.6.
  `walk`, `hashed`, `sssp` and `merge_runs` were about the same. In the simulator `btree_ranges` is within 5%, so the threads are the likely cause, and not the rules.
  Letting couriers poll for 300 µs changed nothing, and letting the servers' bulk threads do so made it three times as long as before.

## Why `btree_ranges` was slow

Each thread's time on a core showed it. The trace writes once in 95 reads, which is more often than once in 2 ms. So the main threads of the four servers and of the agent
never stopped polling, each on a claimed core, though since the new read path no read passes through them. The threads that prefetch had no core left, and waited for one
half as long as they ran. Seconds on 16 cores, the other 16 being busy:

| | earlier read path | before | main threads poll only while it pays | one courier for single reads | both | the first, with two couriers |
|---|---|---|---|---|---|---|
| first turn | 1.04 | 2.75 | 1.66 | 1.74 | 1.42 | 1.32 |
| second, disturbed towards its end | 1.00 | 2.64 | 1.81 | 1.89 | 2.41 | 4.80 |

The first change stays. It left single writes as fast as before (33,000 a second, against 29,000 to 33,000), since writes that follow each other closely still find the thread polling.
The couriers stay at four, since four reading threads need them. `row_groups` writes nothing, and did not gain.

## Sleeping threads make prefetches late

On an idle machine of 32 cores the traces are slow too, so a lack of cores is not the cause. The threads that prefetch fall asleep between runs of blocks, and each waking is part of the round trip. Single runs, in seconds:

| | `row_groups`: 32 cores; 16 | `btree_ranges`: 32 cores; 16 |
|---|---|---|
| aca604e | 0.74; 0.74 to 0.78 | 1.24 to 1.40; 1.16 to 1.33 |
| now | 1.63; 1.33 | 2.36; 2.04 |
| Every polling thread yields after 20 µs without work | 1.17 on 16 | 2.13 on 16 |
| That, and the threads for prefetches and batches poll for 1 ms | 1.01; 0.99 | 1.86; 2.05 |
| That, and a late prefetch is awaited for two misses' time | 0.91; 0.97 | 1.80; 1.94 |
| Only the longer wait | 1.37 on 16 | 2.55 on 16 |

None of these was kept or committed. A thread for single reads that yields can lose a whole time slice, and polling for 300 µs raised a long scan's CPU time from 7.9 to 11.9 µs a block. The regression **remains**.

## A long scan keeps its lead

When the round trip fell to 60 µs, a scan's depth fell below the 128 blocks at which it takes whole extents, and a reader of 256 blocks at a time then missed 5% to 27% of them.
A scan now runs up to 1.5 ms ahead, though by no more than a sixteenth of its length. Its gain in time was within the noise.
The search through held guesses (two thirds of `Planner::plan`), the wait for a ghost's memory at each offer and the clock at each sealed hit of a batch were removed by their profile, and not timed by themselves.
