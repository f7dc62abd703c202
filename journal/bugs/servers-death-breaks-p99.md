# Single reads wait for their core, after a server's death and beside floods of rows

**Found by.** `fairfetch drill shrink --case kill`, and `scenarios/mixed.toml` with its rivals, on an idle VM of 32 cores.

**How it showed.** p99 rose by 3 to 13 times in four runs of six of the first, and by 4.8 in the second. Each has about 40 threads with work.

**Cause.** A throwaway build stamped each probe's read at six points. Every 250 µs each thread also noted its core, its CPU time and how long it had waited to run. Each read of over 0.6 ms was then put down to one thread, and to what kept that from running.

1. Most waited for a server's thread for single reads, which had lost its own core to a thread for batches. Those kept off claimed cores only while they wanted one. Once they had lost 16 ms to each other they counted as crowded, wanted none, and were woken anywhere.
2. Threads for prefetches claimed any free core. That left four for thirteen threads of batches, which is what crowded them. Beside the rows it left none for some threads for single reads, which never tried again, and ran on each other's cores.
3. A thread with no core polled through an emulated delay, and never yielded.
4. The VM's host stops a core for a millisecond or more. A probe then has over eight reads under way, so they become a batch and meet the faults above.

**Fix.** A core that serves single reads has a second name, and every other thread of the data path keeps off it at all times. Threads for prefetches leave the last quarter of the cores free, as those for batches did.
A thread for single reads that found no core keeps trying. A courier with no core yields when a poll finds nothing. No thread is confined to under an eighth of the cores, since other clusters on the host may claim the rest.

Each figure is a p99 ratio of `kill` at 12.5 Gb/s, with the cores that the host withheld in brackets. The rows are from two VMs, with runs in turn on each. All were traced but the last of each row on the second.

| | p99 ratio | link | what most late reads waited for |
|---|---|---|---|
| As it was | 5.5 (0.16), 0.85 (0.07), 1.03 (0.01) | 77 to 89% | Cause 1 |
| No thread for batches claims a core | 4.1 (0.18), 1.41 (0.03), 6.8 (0.33) | 73 to 74% | Cause 1 |
| Threads that never claim keep off claimed cores | 7.6 (0.12) | 75% | Cause 1 |
| That, and prefetches leave a quarter free | 5.9 (0.29), 1.28 (0.06), 0.93 (0.01) | 77 to 93% | Cause 1, then the host |
| That, and single reads have the highest priority | 2.4 (0.31), 2.2 (0.24), 3.0 (0.09) | 74 to 82% | The host |
| *On the second:* all keep off the cores for single reads | 1.72 (0.08), 2.9 (0.31), 1.38 (1.1) | 68 to 83% | Batches' cores |
| That, and yielding | 1.00 (0.03), 2.7 (1.2), 15 (0.38) | 68 to 92% | Batches' cores |
| Those two, and batches may share the cores of prefetches | 1.36 (0.03), 22 (0.98), 0.78 (0.07) | 74 to 93% | Batches' cores |
| **Those two, and prefetches leave a quarter free** | 1.19 (0.09), 3.1 (0.47; control 2.9), 1.14 (0.07) | 77 to 85% | The host |

Beside the rows, the last four rows gave the probes 3.5, 1.05, 0.88 and 1.12, pooled over two runs each. `docs/fairness.md` at c5affe9c has the runs of the final code.

**Wrong guesses.** In the rows with yielding, agents' main threads yielded too. Beside the rows that put shares 13 to 46% off in twelve runs of twelve, against 0.3, 0.4, 9 and 21% for the old code in turn with them, so it is undone.
Without it they were 1.4, 6, 13 and 20% off. Letting those threads, or all that prefetch, claim any core again gave 0.4 to 90%.

The second row had held in four runs of four, and was taken for the mend. The host had been quiet in three of them.
Earlier tries at how many cores batches may claim, at fewer couriers and at the order of sends gave 0.8 to 13, with the host's noise as large as any effect.

**Test.** `OwnCore.AThreadThatWantsNoCoreKeepsOffThoseForSingleReads` and `OwnCore.AThreadForSingleReadsThatFoundNoCoreTakesOneThatComesFree`. Only a clock shows the yielding.

**Cost.** Where cores are short, threads for prefetches share a quarter of them. A thread with no core looks at the claims every 100 ms, which takes a system call for each core.

**Left.** The fourth cause. The host withholds more while more cores are busy, so it hits the loaded slices harder.
