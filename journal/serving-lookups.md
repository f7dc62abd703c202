# Where a serving request's lookups spend their time

**Problem.** The serving program's lookups took about twice as long as the parameter server's with a collection, and five times with a module for each table.
**They are now a tenth faster with a collection, and a fifth with modules. No target is met, and the graph program's time is unchanged.**

Unless said otherwise, figures are from 16 cores of a busy 32-core AMD EPYC VM, at 0.25 to 0.4 of full scale. Each variant had a cluster of its own, and they took eight turns. Equal variants differed by up to 10%.

## The parts

A mean request has 9,800 ids. From `perf`, in µs, in separate runs:

| part | before | change | after |
|---|---|---|---|
| Finding and copying hits | 575 | The index has a pass of its own, with no branch on a hit, and twice the lead. | 530 |
| Confirming hits | 62 | Once any process had reused a segment, each hit read its page's entry in a large table. A summary of 2 KiB is now asked first. | 14 |
| Looking for misses among the cached blocks, which held only the tables' headers | 58 | Eight of a run's misses are tried first. | about 15 |
| Caching misses | about 230 | Each is hashed once. | the same |
| Numbering and pooling | 185 | | the same |
| Waiting, awake or asleep | about 500 | See below. | |

The first line's "after" includes the late check of headers, which was then removed. The parameter server's client spends 430 µs on hits, and local arrays need 310 for everything.
A bare loop reads five random cache lines in 17 ns, but a hit costs several times that, and most samples lie on its prefetch instructions. We suspect page walks under nested paging. The VM has no counters that could show it.

## Reads of up to 128 KiB use the threads that poll

By `schedstat`, a thread for batches waited 30 to 60 µs for its core each time that it ran, in the agent and again in the server. Meanwhile the threads for single reads polled, mostly in vain.
Their limit was 32 KiB for a call, and is now that for each server, and 128 KiB in all. A courier still passes on what a tenant asks beyond its allowance.

| | 32 KiB | 128 KiB |
|---|---|---|
| Lookups with 26 modules, µs, in three runs | 3,263; 3,455; 3,035 | 2,047; 2,441; 2,716 |
| With a collection | 1,288; 1,861; 1,531 | 1,306; 1,813; 1,554 |
| Another tenant's p99 for one row, beside four processes that read 100 KiB batches without pause, µs | 73, 79, 57, 59, 59 | 97, 69, 55, 60, 72 |
| Thousands of those batches a second | 14.0, 11.3, 15.0, 15.8, 10.7 | 13.0, 16.0, 15.4, 16.1, 9.9 |
| That p99 on another machine's 32 cores | 412, 394, 639 | 354, 377, 404 |
| Those batches there | 15.7, 14.2, 11.5 | **9.1, 8.7, 8.5** |

The third run came after the threads for batches were kept off claimed cores, which probably removed part of the same wait.
**The last line is a loss that we did not explain.** Parcels that are passed on take a hop more, and find those threads asleep more often. That run also followed two that had been stopped at their time limits, whose clusters may have stayed up.
We chose the higher limit, since programs compute between their reads.

## Built and removed

Both are in "Do a read's work on its hits while its misses travel".

- **Checking headers late.** The index alone said what missed, so requests left before any row was visited, and each row was visited once. We expected the largest gain from it. The stalls only moved from one loop to the other.
- **Clearing segments while waiting** for answers, up to four ahead.

| lookups with a collection, µs | runs | mean |
|---|---|---|
| Before | 1,984; 1,870; 1,913 | 1,922 |
| With both | 1,888; 1,868; 1,678 | 1,811 |
| Only the late check | 1,803; 1,594; 1,715 | 1,704 |
| Only the clearing | 1,995; 1,742; 1,674 | 1,804 |
| **With neither** | 1,674; 1,737; 1,758 | 1,723 |

On the other machine, at half scale and with both, it was 2,071 before, 1,880 after, 1,433 on the parameter server and 415 on local arrays.
Pooling at the servers or straight from the cache was not built, and admitting fewer rows was not measured.

## Slices of a pinned table were fetched again

Counting bytes for each phase of the graph program showed that PageRank prefetched 122 MiB with no miss, though its edges were all kept. A slice is one range, so the predictors were shown each of its blocks, and saw a scan.
They now see no reads of a pinned table, unless it is a declared index or the job is being traced. At half scale on 32 cores PageRank took 0.18 to 0.22 s, against 0.21 to 0.24.

Sampling is over half of that program at its best. It brings its features in at about 15 Gb/s, so a link of 25 leaves little to gain.
