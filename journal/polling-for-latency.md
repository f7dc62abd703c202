# Polling only for work that waits on latency

**Problem.** Since [spare cores](spare-cores.md), a daemon with brisk work lets all its threads poll through waits of up to 10 ms. That made block jobs faster. But serving alone over loopback went from 34 CPU seconds to 88, and from 1.27 of its alternative's time to 1.53.

Figures are real processes on EPYC VMs, with seed 11. The variants are in 02e97343, whose `loop.sh` and `blocks.sh` run them.

## The cause

A profile by thread showed it. The threads for batches polled, and their work counted as brisk, so the threads for single reads polled too, though they had almost nothing to do.

| serving, two servers on 16 cores | seconds | CPU seconds | samples, with loading: `ff-batch` | `ff-demand` | `ff-write` |
|---|---|---|---|---|---|
| 0.7.0 | 3.20, 3.00 | 41.3, 38.7 | 8,544 | 5,677 | 6,985 |
| Batches are never brisk, and `ff-batch` uses no spare core | 2.91, 2.59 | 19.7, 15.4 | 2,981 | 401 | 2,925 |
| And to `ff-batch` a wake-up is worth 40 µs, in place of 300 | 2.58, 2.34 | 16.2, 13.3 | 2,031 | 357 | 2,641 |

## The rule

A wake-up takes about 26 µs. That doubles a miss, and is a fiftieth of one of serving's requests. So a thread for batches, of reads or of writes, polls only where that takes less CPU than sleeping would, as every thread does on a busy host. Its work gives no other thread a reason to poll.

Threads for prefetches still count as waiting on latency, since a predictor guesses only a few round trips ahead.

| four servers on 32 idle cores, two runs each | 0.7.0 | the rule, but `ff-write` still uses spare cores | **the rule** |
|---|---|---|---|
| Serving at `--scale 0.25`: CPU seconds | 26.5, 18.4 | | 6.5, 6.6 |
| and seconds | 1.08, 0.87 | | 1.00, 1.00 |
| Training: CPU seconds | 11.9, 13.0 | 10.3, 10.4 | 8.6, 8.1 |
| and seconds | 0.85, 0.88 | 0.82, 0.84 | 0.89, 0.77 |
| Graph: CPU seconds | 7.4, 6.5 | | 5.7, 4.8 |
| and seconds | 0.68, 0.70 | | 0.79, 0.70 |
| `scenarios/tuning.toml --at-once 4 --length 0.35`, geometric mean, ms | 590, 571 | 570, 557 | 565, 559 |
| and its `btree`, which writes | 1,669, 1,216 | 2,249, 1,471 | 1,163, 2,333 |

So block jobs keep their gain. Where cores are plenty, programs take as long as before on a quarter to three quarters of the CPU. Polling had cost time only where it took cores that the program could use.
`btree` differs twofold between runs under every variant, so these runs can't show whether it has lost anything.

| not chosen | why |
|---|---|
| Judging by how long the work after each wait takes | A server's part of a batch can be as short as a run of prefetches, so it would not tell them apart. On paper. |
| A lower worth of spare cores for all | [Block jobs need 10 ms](spare-cores.md#the-remedy). |

**The price.** A lone small batch on an idle cluster waits for up to two more wake-ups. That was not timed apart from the programs above.
