# Prefetches that several servers released together buried a node

**Found by.** Independent testing of the link.

**How it showed.** When a rival rested, a bystander's p99 on a node that prefetched from two servers rose 19 to 30 times.

**Cause.** A node paced its requests and not their answers. Each job keeps 10 ms of requests at its servers, and both servers sent theirs at full rate into one link.

**Fix** (569a8af). `Allowances` gives each server that holds requests what it lately sent, plus an equal part of what the node's link has spare. That rate travels with the usage reports,
and lapses after 50 ms. `LinkPaces` keeps to it. A tenant's prefetch for another node may pass, and a tenant with none rests. The node meanwhile asks at 95% of its link, so that a server which is due more can get there.

| option | result |
|---|---|
| A queue of 300 µs at servers, tried by the finder | 1.47, but that queue is what keeps shares through a stall. |
| Rates in proportion to requests in flight, on paper | A dead server would take everyone's rate. |
| Asking at 91% | 88.7% of a long, fast path in `ManyServers`, whose bound is 90%. |
| Asking at 95% | Kept. Real processes on idle cores: 1.15, 1.07, 1.19, 1.13. |

**Test.** `HeldRequests.DoNotBuryTheirNodeWhenARivalRests`, at 2 and 25 Gb/s. With allowances switched off, p99 was 129 and 112 times, p99.9 132 and 122 times, and the longest read 6.6 ms. Now both are 1.00, and the longest 57 µs.

**Cost.** Up to 5% of a full node's link while servers hold its requests, and 8 bytes in a usage report.

**Left.** A server that stalls and resumes has no allowance, since it held nothing before. Batches have none.
