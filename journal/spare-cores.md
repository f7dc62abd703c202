# Why block jobs gained nothing from one polling rule

**Problem.** [The rule](one-polling-rule.md) sped up eight tuning jobs on 20 cores. On 32, `scenarios/reporting.toml` still took 1.3 to 1.5 times as long as at 6823144, and `noise` had become slower.

Figures are real processes on a 32-core EPYC VM, with 10 µs of delay each way, at `--length 0.35` unless they say otherwise. But for [the quiet runs](#on-32-quiet-cores), its other cores were compiling.

## The cause

Threads slept. I stamped every step of every thread into one shared file, and counted their sleeps.

- A job that misses back to back asks each of four servers every 180 µs, which is just under the rule's worth of 300. Once one server sleeps, a miss takes 80 µs and more, each server is asked half as often, and all of them sleep.
- The better a job is prefetched, the rarer its misses, so the slower each one is. A write passes three threads that are needed even less often.
- The tuning had hidden this. Its four jobs always ran together, on a plan with no bulk threads. In the reporting set a slow job runs on alone after its batch has ended, and `noise` runs alone throughout.
  That is also why a server's bulk thread seemed to cost scans a third: two threads each get half the work, and sleep where one polled.

| one job at a time, four servers, 20 cores, two runs | `noise` | `btree` | `scan` | mean of six, ms | median wait, µs | CPU seconds |
|---|---|---|---|---|---|---|
| 6823144 | 664, 665 | 753, 810 | 132, 111 | 365, 358 | 34 | 33 |
| 0.6.0 | 1,903, 2,166 | 2,034, 2,106 | 224, 208 | 764, 826 | 83 | 31 |
| With spare cores, at a worth of 2.4 ms | 765, 708 | 1,020, 1,169 | 169, 131 | 418, 430 | 40 | 47 |

## The remedy

A daemon that is busy, on a host with cores to spare, lets each thread that has any work claim a core and poll through long waits. At 1,000 misses a second no thread is busy, so two servers and an agent still take 0.56 cores, and a miss 144 µs. (These figures, and the next, are from the first design below.)
Hosts of under eight cores behave as before.

**It costs CPU.** At 5,000 misses a second those daemons take 5.2 cores in place of 1.7, for a miss of 28 µs in place of 100. Programs that read batches on a large idle host will burn more too, which I did not measure.

| design | outcome |
|---|---|
| Long polling with no claimed core (1e24c70a) | As fast. But in two of four runs of the plain flood drill a probe's p99 rose 20 times or more, once while the hypervisor withheld 2.5 cores. I suspect that a poller shared a core and waited out time slices, and did not trace it. With claims, four of four runs held. |
| A worth of 600 µs for all | Not built. It moves the same cliff from four servers to eight. |
| A worth of 2.4 ms, and 32 ms to notice that the daemon is busy | Writes still took 350 to 530 µs where wake-ups were slow, against 90 to 140 at 6823144. |
| **10 ms, and 4 ms** | 90 to 170 µs in five runs of six. The sixth took 280 to 510, and I don't know why. |

The first look at `/proc/stat` is slow, and that put off the second for a whole second. So short runs never saw a spare core, until the period went by the faster of two looks.

## Smaller changes

Whole runs of one build differed by 40%. So variants took turns every 200 accesses within a job, through a word that all processes shared. Two equal variants then differ by 1% to 2%. These are 10 to 14 tuning jobs at full length.

| change | time |
|---|---|
| No mark of a second on the prefetches of a server that once answered slowly | 1.01 |
| That, and waiting two misses for a late prefetch that is due within three | 0.95, with twice as many reads over 100 µs |
| Waiting one miss (kept), or without end, against 1.5 misses | 1.01, 0.99, each with half as many such reads |
| Asking and caching within the same turn of the agent's thread (kept) | 0.99 |
| No waiting for company below 32 prefetches under way, in place of 8 (kept) | 0.97 to 1.00 |
| Reports of use every 8 ms to a server with no queue | No gain then. Kept since they now wake a write thread, and not timed again. |
| No notice of a withdrawn prefetch, with those rarer reports | 1.03 |
| Guessing 1.5 or 4 round trips ahead, in place of 2.5 | 1.01, 1.04 |

Waiting without end is best on an idle link, but a read that a program waits for must become demand.

## A run as one unit: not built

From the guess to the cache, a lone block takes 48 to 65 µs. The mean over blocks is 58 to 74 for `levels` and `btree`, 95 for `ivf` and 119 for `scan`, whose messages queue behind each other. It was 274.

| twelve blocks, one trace | µs |
|---|---|
| Predict, queue, admit and encode | 10 |
| Send, and the delay | 22 |
| At the server, of which 12 are its send | 20 |
| Receive, and the delay | 24 |
| Until the first block can be read | 13 |

Both messages are one unit already. In a scan, the records of single prefetches take about a ninth of the agent's main thread, and the rest of its profile is flat.
One record for a run could save perhaps 5 µs of those 89, and would have to be split again for invalidations and withdrawals. One scan reads 22.3 Gb/s and a hundred 22.7, in one run. Another read 22.2 and 17.3.

`ff_stats` still waits until the planner has counted the caller's accesses, which is what its contract says. That is 8,192 accesses a thread at most, and old ones are only counted.

## On 32 quiet cores

Three runs in turn, four jobs at a time, seed 2027. This was the worth of 2.4 ms. **The present rule has not been timed there.** No read was wrong.

| | 6823144, ms | then | ratio |
|---|---|---|---|
| Reporting set | 460, 480, 475 | 543, 603, 585 | 1.18 to 1.26 |
| With 10% local | 652, 684, 697 | 785, 820, 822 | 1.18 to 1.20 |
| With 50% local | 351, 352, 361 | 440, 474, 458 | 1.25 to 1.35 |
| Public set, full length | 2,193, 2,275, 2,203 | 2,492, 2,571, 2,406 | 1.09 to 1.14 |
| `noise` | 772, 752, 809 | 781, 819, 751 | 1.0 |
| `row_groups`, the worst | 276, 274, 255 | 296, 513, 511 | 1.1 to 2.0 |

So **the target of 0.85 is missed**. The jobs that only miss are level with 6823144, and within 5 µs a miss of bare TCP. Those that write, and the shortest, took 1.4 to 1.8 times as long, which the last change addresses.
With it, six such jobs on three servers and 20 cores took 1.0 to 1.2 times as long as at 6823144 in four runs, and 0.8 and 2.2 times in two noisy ones.

`auto` took 0.68, 0.79 and 0.79 of `readahead`'s time, and fetched 1.27 to 1.28 times as much as `off` (6823144: 1.26 to 1.27). On the public set those are 0.79 and 1.42.
The worst job took 1.02, 1.14 and 1.02 times as long as with prefetching off.

| drill, one run each | p99 ratio | link full |
|---|---|---|
| `flood`, plain and demand | 1.12, 1.41 | 0.91, **0.897** |
| `shrink`, throttle | 1.22 | **0.896** |
| `shrink`, kill | **2.10**, with a control of 0.32 and 0.7 cores withheld | **0.898** |
| `incast`, one server | 0.79 | 0.94 |
| `share`, 30 tenants | | 0.95 |

Three of the six broke a promise, and I did not find why. Links had just begun to count packets' headers, which take 4% to 6%. With the sender's later changes, the plain flood filled 96% on 20 cores.
