# One rule for polling

**Problem.** Threads had five rules. Those for single reads polled for 2 ms after any work, so two servers and an agent burnt 4 cores on 1,000 misses a second.
On a server of 2 cores that thread also pinned itself to one of them, and the four threads that did the work had to keep off it. The threads that prefetch slept after 20 or 100 µs, and local clusters started as many of them as they had cores.

Figures are real processes on 20 cores of a 32-core EPYC VM whose other cores were compiling. Waking a thread there takes about 26 µs. Runs of one build differ by up to 15%.

## The rule

Polling is a bet: it spends the wait's CPU time to save one wake-up. `PollWindow` keeps, for six lengths of window, what each would have saved and spent over the last 32 waits, and takes the best.
That leaves one number, what a saved wake-up is worth. It is 300 µs while the process has an idle core, and falls to 40 while it has none (`IdleCores`, from `/proc/stat`).

| option | why not |
|---|---|
| A fixed window | No length fits both an answer that takes 60 µs and the 940 µs after it. |
| Polling only if 80% of waits were short, as `spin = false` did | A courier's waits alternate, so it slept for the answer too: 216 µs a miss. |
| The thread's own run-queue delay as the sign of a busy host | This kernel wakes threads on their wakers' cores while others idle, which looks the same. Not built. |
| The lower worth for threads with steady single reads too | A flood would then change their latency, which the p99 promise forbids. Not built. |

A thread claims a core only while lulls take under half of its time. One that sleeps needs to run when woken instead, so threads for demand always ask for short time slices.

| two servers, an agent and one reader (`data_path latency sparse`) | before | after |
|---|---|---|
| Cores at 1,000 misses a second, and the median miss in µs | 4.3, 59 | 0.55, 137 to 157 |
| The same at 5,000 | 5.2, 33 | 1.7, 100 |
| Back to back, µs: a miss, a write | 21 to 25, 50 | 20 to 21, 42 |

Sparse misses are the price: they wait for two wake-ups.

## Fewer threads

Eight jobs of `scenarios/tuning.toml`, four at a time at `--length 0.35`, one run each:

| | geometric mean, ms | CPU seconds |
|---|---|---|
| Before | 704, 647 | 47, 45 |
| The rule, with the old plan of threads | 617 | 41 |
| The rule, with a courier's and a planner's thread in each agent | 642 | 45 |
| With only the courier's | 561 | 40 |
| **With neither** | 497, 525 | 35, 36 |
| With neither, and no bulk or batch thread in the servers | 456 | 34 |
| With neither, a worth of 1 ms and no regard for idle cores | 818 | 49 |

More polling was worse, and so was each further thread. But one thread for all of an agent's prefetching takes in only 13 Gb/s. So the courier is a guest of the planner's thread, moves to its own when that is 80% busy, and comes back under 25%.
One scan then reads 21 to 22 Gb/s, against 19 to 20 before. Servers keep their threads, since single reads would otherwise wait behind batches.

## Wrong guesses

- I first ended a wait when its work was noted, which is after the work. A thread that was the bottleneck then seemed to wait for a fifth of its time, never moved its guest out, and a scan read 13 Gb/s. A wait ends when the turn that finds work begins.
