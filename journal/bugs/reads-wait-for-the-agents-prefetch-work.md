# Reads waited for an agent's prefetch work

**Found by.** Independent testing of the link.

**How it showed.** With an agent of one thread, a reader beside a flooder had 2.2 to 3.0 times its p99, and nearly three times its median.

**Cause.** That thread took in, checked and stored 16 prefetched blocks at a go. A read needs it three times, and waited each time.

**Fix** (5e88ba9). When a polling thread that has both lanes starts a read while another tenant prefetches, it leaves bulk work alone for 1.25 times a usual miss, and for at most half of its time.
While such reads keep coming it stores four blocks at a go, and looks for new reads between steps. Misses of over 160 µs hardly notice a step, and get none of this.
I did not try cutting the node's prefetch rate: p99 would fall only once prefetches took under 1% of the thread.

**Test.** `RightOfWay.LastsForOneReadAndLeavesBulkWorkHalfTheTime` covers the rule, which is new, so it was not seen to fail. Nothing in CI covers its use, which shows only in timing.
Real processes on idle cores gave 1.34, 1.30, 1.39 and 1.40, with medians of about 47 and 55 µs. With a bulk thread, which this leaves alone, it gave 1.23. That load records no p99.9.

**With a bulk thread too: tried** (8043e3e) **and reverted** (aef1317). The demand thread still plans, asks and fills the caches there, and traces showed the same three waits. It gave way as well, while the node waited for at most four blocks.
Each option below was switched on in every other 33 ms of one `drill path`, with two nodes on 12 cores, at a third of the rate and the full-rate delay, with the machine's other cores busy. Times are the two probes', in µs.

| option | median | p99 |
|---|---|---|
| Right of way | 65 to 57, 58 to 53 | 164 to 143, 171 to 151 |
| Planning steps half as long | 57 to 56, 65 to 62 | 127 to 130, 192 to 187 |
| Idle bulk threads pause between polls | unchanged | 153 to 151, 179 to 179 |

With no bound on the blocks, an incast's link fell from 90% to 77%. With it, the link was 84 and 88% full, against 92.
I ran the demo only afterwards. Its scan was 1.5 to 3.3 times as fast as without prefetching, against 5.9 to 7.9, and `serving-rows` 0.73 to 0.80 times, against 1.3 to 1.5. Jobs that miss one block at a time keep the right of way in use all the time.
Ending it when the answer comes, and giving it a much smaller part of the thread's time, are untried.

**Cost.** Beside 5,000 reads a second such an agent prefetched 3.7 to 5.1 Gb/s, against 6.9 with the reader on another node. A tenant's own prefetches still delay its reads.
