# Tries on a slow hop kept 1% of reads on the wire

**Found by.** `drill path --case slow` and `drops`, traced as in [the link's promises](link-promises-still-broken.md#tracing-real-processes).

**How it showed.** With two nodes on 12 cores, at a third of the rate and the full-rate delay, with the machine's other cores busy, 0.5 to 1.2% of reads waited over 40 µs for the wire. One run's p99 ratio was 2.08.

**Cause.** Apart from the first queue, there were two parts.

1. A try came every 40 to 60 ms for as long as the hop lasted, and made about five reads late.
2. A try is judged by three samples within 0.2 ms, where the noise is 30 µs. Now and then they said that it had nearly got through, and the limit rose to 8% over the hop's rate. That queue grew for 3 to 10 ms, and made 50 to 150 reads late.

**Fix** (13910ca). A hold lasts at least an eighth of the hop's age, up to the usual 800 ms. A try has nearly got through only if it got two bursts beyond the old rate. In one run, 15 tries made 87 reads late, against 60 to 72 and 340 to 430.

**Not kept.** Bounding a try's measure at 6% or 10% over the old rate gained nothing that showed, and with 10% another of the narrow path's seeds broke p99.

**Tests.** `Tries.GrowRarerWhileTheHopLastsAndStillFindItGone` had 57 tries for at most 6. `Tries.ThatNoiseEndsEarlyLeaveTheLimitUnderTheHopsRate` had a limit 2% over the hop's rate.

**Cost.** A path that has been slow for over 6 s takes up to 0.8 s to fill again, where a quiet one took about 60 ms.
In alternating runs of `shrink --case throttle` on those 12 cores, the link was 94% full three times, against 93, 95 and 16%. One run at full rate had 82%, which I did not trace.

**Left.** Stalls of a node's bulk thread pass for the path's noise, and widen the window. With cold caches the first queue was then up to 13 ms long.
