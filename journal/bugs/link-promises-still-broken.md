# Where the link's promises still break

**Found by.** The project's drills and the simulator, run again after the link's fixes. [fairness.md](../../docs/fairness.md#results) has the drills' runs, from f3bca4f, bbd597b and 375d281.
One run of `shrink --case throttle` before the fix for dips gave 1.39 and a link of 67%.

| what | now | what is known |
|---|---|---|
| `drill path` at full rate | 1.35 to 1.76, for up to 49 | The median itself rises by up to 27 µs of about 46, in the whole run. I did not trace it. Pacing at 88% in a patched build gave 1.42 beside 1.41, so an idler link is no remedy. |
| `drill incast --case one-server` | 1.16 to 1.69, for up to 121 | Pacing at 88% gave 1.21 in one run, which is within the spread. |
| Simulated Tarnwell, at 15% of its length | 1.74, for 1.68 | See [the ninth read](ninth-read-queues-behind-prefetches.md). |
| `slice.toml` | 3.09, 1.47, 1.38, 1.18 | Not traced. |
| Jobs that only make an incast, with work charged | 829 µs against 345; p99.9 911, longest 1,435 | Their first read is as slow without prefetching, and becomes their p99 once the other misses are gone. Only a quicker first read, or more slow reads, would move it. `Simulation.JobsThatMakeAnIncastKeepTheirP99WithWorkCharged` is an expected failure. |
| The rig's path tests at seeds 2 to 13 | 11 seeds miss some bound, 5 of them on p99 | Most misses are a link 0.1 to 0.4 points under its bound. The worst is 8.8, behind a slow hop on `Tunnel` with one peer deaf to echoes. `Dips.OnANarrowPathKeepP99AtTwelveOtherSeeds` is an expected failure, for 1.90 at seed 9. |

Not run again: separate machines, network namespaces, 520 daemons, rivals that flood with rows, and prefetching during a drain.
The flood drill's test still judges no time, and the drills' share checker still takes its counts of uses from the agents.
