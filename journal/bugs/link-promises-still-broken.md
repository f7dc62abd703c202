# Where the link's promises still break

**Found by.** The project's drills and the simulator, run again after the link's fixes. The drills' runs in this table are from f3bca4f, bbd597b and 375d281. [Later ones were traced](#tracing-real-processes).
One run of `shrink --case throttle` before the fix for dips gave 1.39 and a link of 67%.

| what | now | what is known |
|---|---|---|
| `drill path` at full rate | 1.35 to 1.76, for up to 49 | The median itself rises by up to 27 µs of about 46, in the whole run. I did not trace it. Pacing at 88% in a patched build gave 1.42 beside 1.41, so an idler link is no remedy. |
| `drill incast --case one-server` | 1.16 to 1.69, for up to 121 | Pacing at 88% gave 1.21 in one run, which is within the spread. |
| `slice.toml` | 3.09, 1.47, 1.38, 1.18 | Not traced. |
| Jobs that only make an incast, with work charged | 1.33 with 200 jobs, and 2.33 with 300 | [Three causes are mended](incast-stays-in-line-at-a-relay.md), and [the baseline got faster](prefetches-passed-reads-in-line.md). |
| The rig's path tests at seeds 2 to 13 | 11 seeds miss some bound, 5 of them on p99 | Most misses are a link 0.1 to 0.4 points under its bound. The worst is 8.8, behind a slow hop on `Tunnel` with one peer deaf to echoes. `Dips.OnANarrowPathKeepP99AtTwelveOtherSeeds` is an expected failure, for 1.90 at seed 9, with a p99.9 ratio of 7.2. That is 1 of 120 trials over 60 seeds. Holding for 200, 300 and 500 times the hop's refill gave 4, 2 and 1, and the last left a recovered path 44% full. At seed 9 the probe happens to make 11 of its 2,160 reads in the first queue's 10 ms, and 7 in the first try, where 21 may be late. Of 240 trials, 3 break. With a steeper try 5 or 12 did, with a gentler one 14, with belief after two samples 4, and with no early try 8. Holds of twice the hop's age (aa7a140) gave 1, still at seed 9, and left a recovered path 66% full. |
| `slices` between network namespaces | 14, 53 and 63% for the lightest tenant, due 15 to 90 blocks a second | [It is the trust in a newcomer](light-newcomer-gets-too-much.md). |

**A quarter of Tarnwell with 1.5 times its jobs** has 2.29, for 20 of 150 tenants, and had 2.22 before the fixes for the incast. Those that I looked up share a node with a trainer of rows.
At each of its steps the agent's demand thread is busy for 650 µs: it takes about 108 invalidations, confirms them in 43 sends, and sends its own update to 27 servers.
`rank-0` had 490 reads of over 260 µs with prefetching and 492 without, one for each step. They are 1.5% of its misses with prefetching, and under 1% without. Their median was 409 µs and 340.
So prefetching less would not help. Invalidations on the bulk lane would, and need a new wire version. The simulator also charges the 27 sends to the demand thread, where a real agent with a bulk thread hands them over. That is a quarter of the time, and I left the model alone.
This run also showed [a share that was capped](even-allowances-cap-a-share.md).

**On 8 cores, with the other 24 overloaded**, before the fix for stalls and after it:

| load | before | after |
|---|---|---|
| A real hop that keeps dipping: p99 ratio | 1.93, 1.43, 1.10, 1.25, 1.34, 1.27, 1.20, 2.06 | 1.69, 1.06, 1.25, 1.71, 1.75, 1.91, 1.17, 1.17, 1.11, 1.31 |
| Nine jobs that start: p99 ratio | 37, 1.45 | 2.33, 30, 1.12, 6.4, 1.19, 1.32 |
| `shrink --case throttle`: link | 67, 66% | 68, 69, 67% |

The first run after had two of its ten cores shared, and other work was seen on the eight at times. So I can't tell these from noise, nor the two builds apart.

**The demo's `sampling-rows`** prefetches nothing. Alone it has 1.02 times its speed without prefetching, and 1.00 in the simulated demo. In the real demo on 8 cores it had 0.66 to 0.75:
nine busy threads share those cores, and its neighbours run 2 to 6 times as fast. The block jobs' p99 was about twice its baseline there.
It is no regression. In six alternating runs each, c4b46dc had 0.64 to 0.91 and 638201e had 0.60 to 0.96.

**A drain** no longer showed. With four servers at 0.25 Gb/s and a round trip of 3 ms, three floods kept 67% of their rate in the worst half second, for sealed and for shared regions, and as much with a restart after 3 s of the drain.
The cause of the one earlier run was never found. `Drain.LeavesPrefetchesHalfTheirRate` passed from the start.

**Weak tests.** The flood drill's test can judge no time, so `Simulation.ThePromisesOnTheLinkHoldOnlyWithItsProtection` now bounds the p99 beside a flood, and `ThePromisesOnTheLinkHoldBesideFloodsOfRows` that beside rows.
The drills' checker takes its counts of uses from the agents, so `ProgramsShares` judges by the programs' own.

Not run again: separate machines, 520 daemons, and anything at full rate, real rivals that flood with rows included.

## Tracing real processes

A throwaway build stamped each of a probe's reads at twelve points, and logged every thread's long gaps, long holds of the lock and warming steps. `perf record --switch-events` said who took a core.
0.2.1 had broken 7 of 15 cases in one round on 32 idle cores. [performance.md](../../docs/reference/performance.md#the-promises) has the runs since.

| cause | whose | cases |
|---|---|---|
| [A flood on the demand lane](flood-of-reads-took-the-demand-lane.md) | The product's, mended. | `flood demand` |
| [Cold caches](cold-caches-stall-reads.md) | The product's, mended in part. | `path` |
| [Tries](tries-on-a-slow-hop-delay-reads.md) | The product's, mended. | `path slow`, `drops` |
| [Planning on the demand thread](reads-wait-for-the-agents-prefetch-work.md) | The product's: about 12% of p99. Open, since the remedy cost too much. | `path`, `shrink throttle` |
| The recorder's thread preempted pollers for about 70 µs, many times a second. | The drills'. It now keeps off claimed cores (49c6526). That has no test, and its gain was not measured. | All |
| The host withheld 0.2 to 2.7 cores for minutes at a time. Threads then have gaps of 1 to 20 ms without being preempted. | The machine's. Controls reached 3.3 and 4.2, and one `kill` had a baseline of 5 ms and a ratio of 0.19. It may well hit loaded slices harder, since they keep more cores busy. | Any |
| Another program on the machine took one poller's core for 30 to 55 ms, once a second. A pinned thread can't be moved off, and may hold the lock. | The machine's, and the price of pinning. It is the likely cause of the stall of 28 ms that was never explained. | Seen in `incast` |
| A server's threads can't always send 25 Gb/s here. With 900 tenants its bulk threads spin for the lock a quarter to a third of the time. In `incast` and `kill` its demand threads are saturated without prefetching too. | The product's speed. Open. | `share 900`, `incast one-server`, `shrink kill`, and `path healthy` at 87% in both releases |

The traced build, with the right of way, on 32 cores, in order:

| case | p99 ratio | p99.9, longest read, ms | link | cores withheld |
|---|---|---|---|---|
| `incast one-server` | 10.8 | 121, 125 | 38% | 1.8 |
| `path healthy` | 1.74 | 2.8, 5.6 | 87% | 0.12 |
| `shrink kill`, whose shares were 86% off | 0.62 | 7.6, 21 | 48% | 0.32 |
| `flood demand` | 1.19 | 0.4, 1.0 | 82% | 0.02 |

The untraced build at 13910ca, on 32 idle cores. It had the right of way that was later reverted, and took 64 reads for a flood. The last column is the cores that the host withheld.

| drill and case | Gb/s | p99 ratio (control) | share error | link | p99.9, longest read, ms | withheld |
|---|---|---|---|---|---|---|
| `flood plain` | 25 | **2.61** (1.05) | | **88%** | 3.7, 5.0 | 0.3 |
| `flood demand` | 12.5 | 1.22 (1.06) | | 96% | 0.52, 2.1 | 0 |
| `share 900` | 25 | | 7.2% | 93% | | 0 |
| | 8.3 | | **14%** | 91% | | 1.9 |
| `shrink throttle` | 12.5 | **2.79** (3.31) | 0% | **83%** | 4.3, 5.7 | 0.8 |
| `shrink kill` | 12.5 | 1.42 (0.69) | 0.1% | **88%** | 18, 27 | 0.5 |
| `path healthy` | 25 | 1.31 (0.99) | 0.4% | **87%** | 0.60, 2.8 | 0 |
| | 25 | 1.39 (1.26) | 1.2% | 95% | 0.23, 0.76 | 0 |
| `path slow` | 25 | **849** (1.08) | 7.4% | 96% | 224, 230 | 0.4 |
| `path drops` | 25 | **6.26** (4.21) | 1.6% | 93% | 7.6, 11 | 0.6 |
| `incast one-server` | 25 | 1.16 (0.78) | | 60% | 1.5, 2.2 | 0 |
| | 12.5 | 0.62 (1.10) | | 92% | 1.3, 1.8 | 0.2 |
| `incast one-node` | 12.5 | 1.10 (0.82) | | 90% | 0.36, 0.46 | 0 |

**`share --case 900`** also loads each agent, with 128 jobs, to about its limit. Where agents hold their tenants back the link is not what is contended, and shares are far off. None of these was kept:

| one run each | share error | link | cores withheld |
|---|---|---|---|
| As it is | 50% | 87% | 0 |
| 64 blocks asked for in a hold, for 16 | 8.3, 9.7% | 80, 68% | 0 |
| The same, with turns up to 1 ms early; 2.5 ms | 8.8; 12% | 71; 63% | 0.4; 1.4 |
| 32 blocks | 13% | 49% | 2.7 |
| A third of the jobs planned by the demand thread, for a quarter | 17% | 78% | 0 |

Asking for more in a hold is the lead to follow: with many jobs, a demand thread's round takes so long that 16 blocks a round may be the agent's limit.
`slice.toml` was not traced.

## Run again on 0.4.0

| what | result | what is known |
|---|---|---|
| Simulated Tarnwell | 6.8 for batches of 256 rows, and up to 3.4 for single reads | Not traced. |
| A quarter of it, with 1.5 times its jobs | 2.6, and 1.15 with `--free-work` | So there the waits are for threads, and not for links. The simulator still has one pool of threads for each lane, which the daemons have outgrown. Giving it theirs is the next step, and may or may not end the break. |
| Floods of rows | 2 to 5 for batches of rows in most runs, and shares often 12 to 40% off | [One cause is mended](servers-death-breaks-p99.md), which brought the probes from 3.5 to about 1.1 on a quiet host. Batches share the leftover cores with threads for prefetches. They were not traced. |
| Sealed reads in a failover | 18 to 99 ms | Not traced. A read asks the other copy after 10 to 15 ms of silence, and that drill's links are 93% full. |
