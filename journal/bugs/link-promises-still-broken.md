# Where the link's promises still break

**Found by.** The project's drills and the simulator, run again after the link's fixes. [fairness.md](../../docs/fairness.md#results) has the drills' runs, from f3bca4f, bbd597b and 375d281.
One run of `shrink --case throttle` before the fix for dips gave 1.39 and a link of 67%.

| what | now | what is known |
|---|---|---|
| `drill path` at full rate | 1.35 to 1.76, for up to 49 | The median itself rises by up to 27 µs of about 46, in the whole run. I did not trace it. Pacing at 88% in a patched build gave 1.42 beside 1.41, so an idler link is no remedy. |
| `drill incast --case one-server` | 1.16 to 1.69, for up to 121 | Pacing at 88% gave 1.21 in one run, which is within the spread. |
| `slice.toml` | 3.09, 1.47, 1.38, 1.18 | Not traced. |
| Jobs that only make an incast, with work charged | 829 µs against 345; p99.9 911, longest 1,435 | Their first read is as slow without prefetching, and becomes their p99 once the other misses are gone. Beginning half the nodes at backups (59bfad7) cut that read from 756 to 402 µs, but p99 only to 776, and took the free-work case to 1.67. A second cause then showed: the readers gather at one relay, where their waiting reads keep its prefetches back, so each reader needs eight slow reads to leave a stripe. Ending that means sending guesses ahead of waiting reads, so I left it. `Simulation.JobsThatMakeAnIncastKeepTheirP99WithWorkCharged` is an expected failure. |
| The rig's path tests at seeds 2 to 13 | 11 seeds miss some bound, 5 of them on p99 | Most misses are a link 0.1 to 0.4 points under its bound. The worst is 8.8, behind a slow hop on `Tunnel` with one peer deaf to echoes. `Dips.OnANarrowPathKeepP99AtTwelveOtherSeeds` is an expected failure, for 1.90 at seed 9, with a p99.9 ratio of 7.2. That is 1 of 120 trials over 60 seeds. Holding for 200, 300 and 500 times the hop's refill gave 4, 2 and 1, and the last left a recovered path 44% full. |
| `slices` between network namespaces | 14, 53 and 63% for the lightest tenant, due 15 to 90 blocks a second | In the runs that I looked into, it is a new job's first second. Steady rivals were within 0.9%. Its first window of 128 requests is more than it can get in 200 ms, and the report goes by nominal accuracy. I did not separate the two. |

**On 8 cores, with the other 24 overloaded**, before the fix for stalls and after it:

| load | before | after |
|---|---|---|
| A real hop that keeps dipping: p99 ratio | 1.93, 1.43, 1.10, 1.25, 1.34, 1.27, 1.20, 2.06 | 1.69, 1.06, 1.25, 1.71, 1.75, 1.91, 1.17, 1.17, 1.11, 1.31 |
| Nine jobs that start: p99 ratio | 37, 1.45 | 2.33, 30, 1.12, 6.4, 1.19, 1.32 |
| `shrink --case throttle`: link | 67, 66% | 68, 69, 67% |

The first run after had two of its ten cores shared, and other work was seen on the eight at times. So I can't tell these from noise, nor the two builds apart.

**The demo's `sampling-rows`** prefetches nothing. Alone it has 1.02 times its speed without prefetching, and 1.00 in the simulated demo. In the real demo on 8 cores it had 0.66 to 0.75:
nine busy threads share those cores, and its neighbours run 2 to 6 times as fast. The block jobs' p99 was about twice its baseline there.

**A drain** no longer showed. With four servers at 0.25 Gb/s and a round trip of 3 ms, three floods kept 67% of their rate in the worst half second, for sealed and for shared regions, and as much with a restart after 3 s of the drain.
The cause of the one earlier run was never found. `Drain.LeavesPrefetchesHalfTheirRate` passed from the start.

**Weak tests.** The flood drill's test can judge no time, so `Simulation.ThePromisesOnTheLinkHoldOnlyWithItsProtection` now bounds the p99 beside a flood, and `ThePromisesOnTheLinkHoldBesideFloodsOfRows` that beside rows.
The drills' checker takes its counts of uses from the agents, so `ProgramsShares` judges by the programs' own.

Not run again: separate machines, 520 daemons, and anything at full rate, real rivals that flood with rows included.
