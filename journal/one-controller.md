# One controller for the link

The promises on shares and p99 held on the emulated wire and broke on real ones. On separate machines, three backlogged tenants
were 19 to 26% off in their worst second, and a probe's p99 on a path capped to a third was 2.1 to 5.0 times its baseline.
The drills could not see it. The emulator told the scheduler its backlog and had a constant delay, and the loop that real wires
used was switched off there. Four estimators (`WireRate`, `PathRate`, `Intake`, `JobWindow`) each guessed what could be in flight.

## First, make the rig fail

0fb2530 gave the rig long-tailed jitter and stalls on both lanes, hid the backlog, and judged from the first moment against
the same reads with no prefetching. `link_study paths` prints the whole table: 8 paths, 2 kinds of hop, 4 events. Below is the
p99 ratio, the share error and, where it is low, the link's use, for a hop that is a token bucket. "20 ms" is that commit with
`kQueueTargetNs` raised, which was the obvious one-line mend. The first two columns are one seed, and the last is the worst of three.

| path; hop | old | old, 20 ms | new |
|---|---|---|---|
| 0.3 Gb/s, 2.7 ms with jitter; healthy | 1.06; 14.6% | 1.04; 1.4% | 1.00; 1.8% |
| the same; a third from the start | 6.3; 21% | 7.4; 5.2% | 1.06; 4.0% |
| the same; drops to a third | 1.49; 8.2% | 5.3; 3.6% | 1.15; 1.8% |
| the same; recovers | 62% used | 76% used | 98% used |
| 25 Gb/s, 20 µs; a third from the start | 2.9; 3.4% | 2.9; 3.7% | 1.00; 2.7% |
| 2.5 Gb/s, 200 µs; a third from the start | 2.0; 11% | 37; 13% | 1.32; 1.0% |
| 0.3 Gb/s, 110 µs; a third from the start | 36; 1.9% | 36; 1.9% | 1.46; 4.2% |

So the constant mends shares and costs p99: the old job windows were, by accident, what bounded a hidden queue.
The new rig's probe reads three times as often as the old tests' did, and it models no processors.

## The design

A server sends an `Echo` in the same write as some of its batches, every 250 µs or so. A node needs none, since each answer says
how long the server held it. Either feeds a `RateControl`, which holds the only estimate.

| choice | rejected | why |
|---|---|---|
| Measure a queue's rate, hold under it, and try more now and then | A window that keeps a small standing queue, as LEDBAT and Swift do. On paper. | Behind a token bucket, any standing queue means an empty bucket. At 100 Mb/s one block then costs a read 330 µs, which is three round trips. At 25 Gb/s a window that covers the threads' hiccups allows a queue of 20 round trips. |
| Time the bulk lane | The demand lane, as before | It counts bytes that wait in sockets, which made the old first guess twice the rate, and costs no system call of its own. |
| A new limit needs a late echo on the demand lane too | The bulk lane alone. On paper. | A scan that outruns its node's thread would be held to 96% of that, for no reader's gain. |
| One window for the server, which any peer's answer opens | A window for each peer, or the sum of them. On paper. | A shared hop is first in, first out, and a paused node must not hold the others' bytes. The price is that a hop with a queue for each flow still ignores weights. |
| A job's window goes by the wait that servers report | Its round trip | Jitter passed for a queue, so the heaviest tenant's ran dry. |

Each part taken out alone, at c51664c, seed 1:

| without | what it costs |
|---|---|
| The window | After a drop, p99 is 1.56 on the long noisy path and 1.46 at 25 Gb/s, where p99.9 is 647 times its baseline in place of about 125. |
| The pause that drains a queue | 1.9 at 25 Gb/s and 2.0 to 2.2 on the narrow path. |
| A start at a quarter of the rate | Little: about 1.16 for 1.06 on the long noisy path, and it costs shares up to 2 points. It kept a cold incast's first reads waiting over 1 ms, so only paths that are long or slow have it. |
| A queue of 10 ms and eight round trips at the server (2 ms instead) | Share errors of 4.4 to 8.6% on the long noisy path, for under 2%. I saw no cost in p99, now that the window bounds the path. A promotion searches a longer queue, which I did not time. |

I expected the slow start to be the main mend. The window was: a path that was always slow is no worse than one that drops.

## What went wrong on the way

| mistake | what it did | now |
|---|---|---|
| A new peer's first echo was its idle path. | Behind a queue it looked prompt, and hid it: p99 ratio 70. | It starts no further away than the others. |
| Noise was the mean change in lag. | A growing queue raised the tolerance from 6 to 1,900 µs. | Only falls count. |
| Lag after one pause was someone else's. | A wrong first rate left 6 ms standing for 150 ms. | It takes two pauses. |
| A pause ignored demand. | At 8% of the link, that left 190 µs of queue. | Demand lengthens it. |
| A node counted its wire's bytes as well as its answers. | Late answers counted twice, and it measured 0.68 for 0.45. | It counts answers alone. |
| A node held batches to its own guess (c89734d). | On 32 cores it took a server's queue for its own, measured its small share, and paused for 100 ms. A probe with more than eight reads out is a batch: p99 ratios of 437 and 911. The rig's probe never becomes one. | Batches keep only to the configured rate, and a pause is at most twice the lag. |
| The bucket's depth followed the tolerance on a slow hop (4ba2860). | On separate machines its bursts raised the tolerance to 3.5 ms, and tries queued for 7: ratios of 1.48, 1.16 and 1.59. | At most a round trip deep. |
| Half a round trip deep (6537bea). | 1.48, 1.11 and 0.95, but 88, 84 and 82% of the path: each stall's backlog cost a cut. | Such a queue's rate may raise the estimate. |
| A draining queue was left alone. | 1.25, 1.09 and 0.90 at 90 to 92% on the machines, but the rig's slow node got 1.55, and others' bursts wore the limit to 62%. | It is paused for. |
| Stalls could cut the limit again and again. | With three times as many busy threads as cores, hinted reads nearly stopped. | Below a quarter of the rate, a queue must outgrow recent stalls. Only a unit test shows that this helps. |
| The queue at the server was 10 ms and eight round trips (c51664c). | One machine was late by 15 to 25 ms for half a minute, and its tenant's queue ran dry: 24% off. | Sixteen round trips. Not run on the machines since. |
| A window of one tolerance, in place of two. | `drill path` gave 1.75 and 1.24 for 1.63 and 1.68, but the rig missed a hop at 93% (4.0), and a slow node got 80. | Two. |
| A server held batches to its limit, and a rebuild's floor used up what bulk traffic always keeps. | With silent peers, prefetches got nothing. A review of the deleted tests found it. | Batches keep a quarter of the configured rate. |
| The rig sent an echo back before it had arrived. | That delayed requests, and I blamed the controller for the lag. | |

## Tests that were replaced

The old path tests began after the rate had been found, with mild jitter on probes alone. The new ones count from the first moment, with stalls.
Five bounds were at first lowered to what this controller gave, and one test was narrowed. [first-queue.md](first-queue.md) mended the controller,
and all have their old values again. The worst 100 ms must be 88% full on the paths with even jitter or short stalls, and 70% on the one that itself
stalls for 20 ms. Six rivals are still three.

## Left open

At the time. See [first-queue.md](first-queue.md) for what became of it.

- Where a block outlasts two round trips, tries take about 0.5% of the time, and the p99 ratio is near its bound. With seeds 4 to 6 of earlier
  versions it was up to 2.06.
- A drop costs a few milliseconds of queue whatever the round trip, so p99.9 is over 100 times its baseline at 25 Gb/s in a run of 6 s.
- One simulated scan at 0.3 Gb/s and 2.6 ms took 9.7 s under `auto` and 12.5 under `readahead`, but filled only 67% of its link.
- A hold lasts up to 800 ms, and about 80 ms at 8 Gb/s, so a recovered path is found later than when the emulator told its backlog.
- At 25 Gb/s, `shrink --case throttle` and `path --case slow` were not run again after the node's pause was mended, only at a third of that rate.
  Nor was `incast`, whose bystander broke its p99. A node's open turns may go out together at a barrier: that was not traced.
- With three times as many busy threads as cores, a crowd's hinted reads are still far slower than under the old controller.
- Single reads that fill a slow hop by themselves share it first come, first served. The emulator's backlog used to hide that.
