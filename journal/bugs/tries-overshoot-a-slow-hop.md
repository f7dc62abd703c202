# Tries overshoot a slow hop

**Found by.** `fairfetch drill path --case slow` and `--case drops` on an idle machine.

**How it showed.** p99 rose by 1.4 to 9.6 times, and broke in about two runs of three.

**Cause.** 1,200 late reads break a run. I grouped the late reads of three traced runs into episodes, each beside the controller's state. Finding the hop made 170 to 360 of them, and most tries made under ten.
But one to four tries in each run made 60 to 550. Those had measured the hop at 8.8 to 12.7 Gb/s, where it carried 8.33, and the hold that followed left a queue standing for up to 27 ms.
A try's queue is measured over about 100 µs, and late threads move each sample by tens of µs, in either direction.

The simulated paths then showed two more faults. A drop that came during a try was taken for the try's own queue, and cut the rate by 3%. And after a drop to under a quarter, the pause was
worked out from the limit, which falls only that far at once. The queue outlasted two pauses, was taken for another's, and the hop was forgotten.

**Fix.** A brief queue moves the rate only as far as the whole try agrees, so the rate is approached from below. A queue that grows far beyond a try's counts as a drop. The pause goes by the measured rate.

A model of one hop with such noise gave these, over 20 seeds. Each row is one change alone.

| change | time with a queue of 100 µs: mean, worst seed | hop used |
|---|---|---|
| None | 0.89, 2.01% | 97% |
| A try's progress leaves out the hop's queue | 0.90, 2.01% | 97% |
| A hold never raises the rate | 0.89, 2.01% | 97% |
| A try raises it only to what it sent, less the queue | 0.48, 1.24% | 98% |
| The same, less a burst too | 0.22, 0.34% | 95% |
| **That, and it lowers the rate only as far as it agrees** | 0.21, 0.24% | 97% |

Without the last half, noise wore the rate down to 6.7 of 8 Gb/s in `shrink --case throttle`, and the link was 85% full. Applied to queues of over 1 ms too, the rule moved three simulated paths just past their bounds, so it is not.
Of 40 drops from 20 to 2.5 Gb/s at different moments, 6 had not settled after 40 ms, and 1 has not now. I did not separate the two mends for drops in that count. [The runs](../drills-after-the-link-fixes.md) have the real drills.

**Test.** `NoisyTries.LeaveNoQueueStanding` failed at 16 seeds of 20 without the fix. `Tries.ThatMeetASharpDropFollowItAtOnce` has the drop.

**Cost.** A slow hop is 96 to 97% full, for 96 to 98.

**Still open.** The first queue is as long as it was, so p99.9 is 2 to 7 ms. On a narrow path it breaks p99 at a few seeds: `Dips.OnANarrowPathKeepP99AtAHundredSeeds` is expected to fail.
