# A dip that came back passed for a failed try

**Found by.** The project's drills: `shrink --case throttle` left the link 68% full on 8 cores.

**How it showed.** In the rig, a hop dips to a third for 0.4 s in every 1.2. After every other dip the link stayed at that third until the next.

**Cause.** `RateControl` keeps a hop for eight holds after a try has got through. The next dip's queue, made at the full rate, was taken for that try's. A try that queues so much earns a hold of up to 3 s.
I had put the idle link down to the holds that p99 needs. Printing each verdict showed holds of 2.2 s, where a real try gave 0.25.

**Fix.** Once 2 MiB have got through beyond the hop's rate, and the limit is over twice that, a queue is the hop's return. It is held for as long as it lasted before.
Without the second condition, noise on a healthy path held the link at 82% (`Gates`, `LongAndFast`).

| link in the 0.8 s after each of 8 dips, by the path's jitter | before | after | p99 ratio, after | p99.9 ratio | longest, ms |
|---|---|---|---|---|---|
| None | 31 to 89% | 85 to 92% | 1.00 | 13 | 3.8 |
| 10 µs | 31 to 90% | 88 to 91% | 1.12 | 3.6 | 4.4 |
| 20 µs | 59 to 84% | 61 to 81% | 1.15 | 2.6 | 3.9 |
| 40 µs | 30 to 71% | 71 to 73% | 1.15 | 1.7 | 4.8 |

The p99 ratios before were 1.00 to 1.15 too. Holding no longer than the hop has lasted (401fd8d) still left every other dip at 31%, since the hop's age ran on.

`drill shrink --case throttle` on 8 cores, with the other 24 overloaded, in 18 alternating runs each. Controls reached 2.0, so the p99s are mostly noise.

| median, and range | link | p99 ratio | runs over 1.5 | p99.9, ms | longest, ms |
|---|---|---|---|---|---|
| Before | 70%, 38 to 91 | 1.20, 0.85 to 2.12 | 3 | 5.4, to 19 | 6.1, to 19 |
| After | 88%, 45 to 96 | 1.39, 0.95 to 1.74 | 4 | 5.1, to 9.0 | 5.8, to 9.9 |

Four runs after it, with none to alternate with, gave 4.89, 1.52, 1.33 and 2.12, with controls of up to 1.99.

**Test.** `Dips.LeaveTheLinkFullOnceTheyAreOver` was an expected failure.

**Cost.** The link is full when the next dip comes, so each makes a queue. On the path with no jitter 0.32% of reads were late, for 0.18.

**Left.** On a noisy path a hold lasts 0.8 s, since tries there are long. `Dips.LeaveTheLinkFullOnANoisyPath` is an expected failure.

A later attempt held a young hop for at most 450 ms and twice its age, and a returning one only for as long as it had lasted. The noisy link was then 55% full after one dip, and p99 broke in two more trials on a narrow path. It was not kept.
