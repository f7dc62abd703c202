# A server's death breaks p99 in its drill

**Found by.** `fairfetch drill shrink --case kill` on an idle machine. **It is not fixed.**

**How it shows.** p99 rose by 3 to 13 times in four of the last six runs, with the link 75 to 86% full.

**Cause, as far as it is known.** In the traces the late reads lose little time in the scheduler, on the wire or at the lock, and the server finds no limit. They wait for milliseconds for the courier's thread and the server's,
mostly once the new server has begun to serve. The drill then has about 40 threads with work on 32 cores, and some threads for single reads found no core to claim. The worst runs were mostly those in which the host withheld most.

**What was tried.** Each is a run at 12.5 Gb/s, with the cores that the host withheld in brackets. The host's noise is as large as any effect here.

| | p99 ratio | link |
|---|---|---|
| The server's threads for batches claim no core | 9.0 (0.01) | 94% |
| They claim cores while an eighth are free | 8.1 (0.30) | 63% |
| That, and each agent has one courier of each kind | 2.1 (0.08) | 66% |
| That, and reads between two sends stop no prefetch | 11.8 (0.48), 3.7 (0.68), 9.4 (0.17) | 73 to 79% |
| That, with single reads sent in their sockets' order | 6.3 (0.22) | 91% |
| The fourth row, and no thread for batches claims a core | 1.43 (0.06), 1.39 (0.02), 1.11 (0.03), 0.20 (1.6) | 76 to 88% |
| **The fourth row, and they claim while a quarter are free** | 9.8 (0.52), 3.6 (0.10), 0.8 (0.16), 1.13 (0.42), 13.1 (0.79), 3.1 (0.10) | 75 to 86% |

The last but one held p99 in all four runs, and is the place to start: set `kCoresPerSpare` to 1. With it `flood --case demand` gave 1.30 (0.20), 14 (0.85) and 35 (3.7).
It was not kept because a courier with no core never polls, so every batch on every node would pay for a wake-up, and that cost was not timed. A thread for single reads could also take a claimed core from one for prefetches, which was not tried.

**Test.** Only a clock shows it.
