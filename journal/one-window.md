# One window in place of the rate control

**Problem.** `RateControl` has 32 constants, and the promises still broke on real processes. [one-controller.md](one-controller.md) had rejected a
window that goes by delay on paper only.

So I built one: "Try one window at the server, and credits at the node". The window follows Swift. It grows by 1% in each round trip whose least lag is within a target, and
otherwise shrinks in proportion to the excess. The target is four times the path's jitter. The node has no allowances, and has credit for a few round trips
of its link, as in Homa. Its jobs kept their windows. The control and the credits have nine constants.

`link_study paths 1` has 64 cases. One is broken if p99 rises over 1.5 times, a share is 10% off, or the link is under 90% full (85% on a slow hop).

| control | cases broken | by p99 | by shares | by the link's use | worst p99 ratio | mean use |
|---|---|---|---|---|---|---|
| **hold under the rate, and try now and then (kept)** | 0 | 0 | 0 | 0 | 1.40 | 97% |
| window, no limit on credit | 21 | 13 | 3 | 9 | 3.16 | 89% |
| the same, with a target of at least one block's time | 18 | 15 | 0 | 4 | 3.29 | 94% |
| that, growing by 0.1% | 35 | 14 | 0 | 25 | 2.34 | 74% |
| that, growing by 0.1%, with four times the slack | 41 | 11 | 12 | 32 | 3.12 | 65% |
| growing by 1%, with credit for four round trips (the commit) | 19 | 15 | 1 | 4 | 3.28 | 94% |

The window loses where the argument on paper said that it would. It slows down only once there is a queue, so it keeps a token bucket empty, and then each read waits for the hop.
On quiet paths with a slow bucket, 5 to 41% of reads were late, where the promise allows 1%. Growing more slowly did not end that, and left the link idle.

It is better in one way. After a drop on the short path its p99.9 is 2.9 times the baseline, against 100 times for the kept control, whose window is a
millisecond long. It also held p99 on every noisy path but the narrow one. A shorter window on top of the kept control may be worth a trial.

I did not run the drills with it, since it had lost on the paths. The faults that they showed were in the control's inputs: see [late-threads.md](late-threads.md).
