# Reads waited for an agent's prefetch work

**Found by.** Independent testing of the link.

**How it showed.** With an agent of one thread, a reader beside a flooder had 2.2 to 3.0 times its p99, and nearly three times its median.

**Cause.** That thread took in, checked and stored 16 prefetched blocks at a go. A read needs it three times, and waited each time.

**Fix** (5e88ba9). When a polling thread that has both lanes starts a read while another tenant prefetches, it leaves bulk work alone for 1.25 times a usual miss, and for at most half of its time.
While such reads keep coming it stores four blocks at a go, and looks for new reads between steps. Misses of over 160 µs hardly notice a step, and get none of this.
I did not try cutting the node's prefetch rate: p99 would fall only once prefetches took under 1% of the thread.

**Test.** `RightOfWay.LastsForOneReadAndLeavesBulkWorkHalfTheTime` covers the rule, which is new, so it was not seen to fail. Nothing in CI covers its use, which shows only in timing.
Real processes on idle cores gave 1.34, 1.30, 1.39 and 1.40, with medians of about 47 and 55 µs. With a bulk thread, which this leaves alone, it gave 1.23. That load records no p99.9.

**Cost.** Beside 5,000 reads a second such an agent prefetched 3.7 to 5.1 Gb/s, against 6.9 with the reader on another node. A tenant's own prefetches still delay its reads.
