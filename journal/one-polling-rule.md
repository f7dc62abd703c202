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
- I kept the old habit of polling whenever the pacer's next turn was under 40 µs away. At 4 Gb/s it nearly always is. Serving beside the flooder, on hosts with their own cores, took 11.6 s and 153 CPU seconds with it, and 8.9 s and 124 without.
  That is one run each, and later runs without it ranged from 9.1 to 10.3 s. The flood drill still fills 97% of 25 Gb/s, since there the window covers those waits.

## Block jobs, against 6823144

The same eight jobs, one run each. Rows of one sitting are together.

| | geometric mean, ms | `scan` | `btree` |
|---|---|---|---|
| 6823144 | 332 | 162 | 939 |
| Servers with a bulk thread | 479 | 260 | 1,568 |
| The same, with a worth of 300 µs however busy the cores are | 477 | 234 | 1,556 |
| **Servers without, which a local cluster now has when cores are few** | 363 | 158 | 1,370 |
| The same, with that worth | 389 | 158 | 1,354 |
| *Later, on a noisier machine:* with a bulk thread that has short time slices | 483 | 219 | 1,869 |
| Without one | 465 | 151 | 2,551 |

So a server's separate bulk thread costs scans a third on 20 cores, and neither longer polling nor quicker wake-ups mend that. I did not find why then: [its threads slept](spare-cores.md). Deployed servers keep it, since single reads would otherwise wait behind batches.
Letting the main thread send prefetches until it is busy, as the agent's does, is the next thing to try. The worst job is `btree`, which writes.

## A planner that is behind

It predicted from every access, however old, so under a hundred scans it stayed behind, and `ff_stats` waited for it. Now it only counts accesses that are both 256 events and 2 ms old.
Time alone would shed work whenever the thread had lost its core, and a count alone would shed the start of every long batch.
A hundred scans read 23.2 Gb/s with that, and 18.9 without, in one run each. One scan reads 21 to 22. `ff_stats` still waits for the counting, since callers rely on exact counts.

## What gained nothing

One run of each, against its own switch. The main job is serving beside the flooder.

| trial | commit | without | with |
|---|---|---|---|
| Dating a prefetch by the last measured wait at its server, in place of a second (shedding was switched with it) | fb1f2d11 | 468 ms | 458 |
| Waiting two misses for a late prefetch | 4434dc5e | 458 ms | 467 |
| Waiting a quarter as long for company | 4434dc5e | 458 ms | 524 |
| A worth of 20 µs while prefetches wait for a full link | 4434dc5e | 13.6 cores in the main job | 13.5 |
| Gathering up to 32 blocks, for an eighth of the measured wait, while 64 are queued | fb1f2d11 | The flooder's nodes 51 CPU seconds, share error 6% | 52, and 16% |

The flooder now costs about 3.5 CPU seconds a GB on its nodes, against 10 before and 1.3 on the alternatives. Its profile is flat: wake-ups and the kernel's network path, with no function of ours over 1% of the busy time.
I expected short messages to be the cause. The last trial says otherwise, but I did not count whether its messages became longer.
