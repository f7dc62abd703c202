# Dips in a hop's capacity delayed reads

**Found by.** Independent testing of the link.

**How it showed.** Behind a real token bucket that dropped from 2 to 0.64 Gb/s for 0.4 s in every 1.2, p99 was 2.6 to 9.5 times that without prefetching.

**Cause.** Each dip was news. The window let 6 ms queue, which stood until a witness had crossed it, and made 57 to 80 of 6,000 reads late. Tries then came after 2 ms and every 110 ms.
Some of them left a rate that was too high, and a queue with it.

**Fix.** `RateControl` remembers a hop that a try confirmed, for 10 s of traffic. While it sends over twice as fast as that hop, its window's slack is 200 µs for 1 ms, and it samples more often.
A queue at that rate is believed with no witness, and held for as long as the hop lasted before, up to 800 ms.

| option | p99 ratio with real processes | notes |
|---|---|---|
| Before | 6.6 | |
| A slack of 250 µs, and no noise learnt from a known queue (cdd95ea) | not run | In the rig it hardly changed the late reads, and two tests found the link at 10% and 62%. |
| A short slack only well above the hop, belief at once, no early try (6ca9c98) | 1.34, 2.85, 4.10 | A dip's first queue makes about 20 reads late. A trace showed that tries made the rest. |
| And a hold as long as the last dip (046c536) | 1.17, 1.06, 1.25 | Also 1.20 and 1.18 with the other cores busy. A dip's longest read is about 2 ms, for 6. |

**Tests.** `Dips.AfterTheFirstMakeAQueueThatIsUnderHalfAsLong` gave 3.4 to 4.3 ms before the fix, for under 1.9. `Dips.AfterTheFirstAreNotTriedUntilTheyHaveLastedAsLong` fails at 6ca9c98.
My first versions of that one were wrong: on a path with no jitter every hold is long, and 200 ms between dips didn't end the first.

**Cost.** After a dip the link was 54 to 76% full for 0.8 s, and 89% in the control. Much of that had [another cause](returning-hop-passes-for-a-try.md).

**Left.** The first dip, and one after 10 s without any, still queue for 6 ms.
