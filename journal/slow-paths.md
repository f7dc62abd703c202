# A queue beyond the host

[one-controller.md](one-controller.md) replaced this design.

On a path cut to a third of `link.gbps`, demand p99 was 115 times its baseline and weights were ignored
([separate-machines.md](separate-machines.md)). The server saw no backlog, so the queue formed where nothing could reorder it.

Simulated figures are from `link_study paths`: six flooders and a probe, in a data centre (25 Gb/s, 60 µs round trip) and
in a tunnel (250 Mb/s, 1.5 to 3 ms). Real ones are from 14 virtual machines with one server's path cut from 250 to 80 Mb/s.

## The signal

Swift splits delay into the fabric's and the hosts', with hardware timestamps. LEDBAT yields on one-way delay. RFC 8382
groups flows that share a bottleneck by the statistics of their delay. A server has something better than statistics: hundreds
of peers. A queue on its own path delays all of them, idle ones too, and a slow or dead peer delays only itself. So it sends
echoes to four in turn, on the demand lane, and one prompt answer clears the path. Nodes do the same for their own downlink.

| option | result |
|---|---|
| `TCP_INFO`, or timestamps of acknowledgements | Rejected on paper. The round trip is smoothed, holds delayed acknowledgements, and exists only for busy peers, which can't tell a shared queue from a private one. |
| Each node holds itself back by its own lag | Built, as `Watchers::kNodes` in the study. p99 ratio 2.6 to 22, and shares 400 to 1,600% off (114 and 1,900% with no control): the nodes split the path among themselves, and none knows another's weight. |
| The server, by the round trip of echoes | Built, and ran on the machines. A server that was being refilled had a queue on its way *in*, took it for its own, and cut itself to 1 Mb/s. |
| The server, by the smaller of one-way and round-trip lag (kept) | p99 ratio 1.0 to 1.4, shares within 1%, and 96 to 98% of the path. A queue the other way costs nothing. The round trip bounds the clocks' drift, so they need not agree. |

## The rate

As on the emulated wire ([pacing.md](pacing.md)), the rate is measured, not steered: bytes offered, over one plus the slope of
the lag. Bulk traffic pauses until the queue has drained, and goes on at 95% of that. The limit then creeps up along a cubic,
in 20 ms for a new rate and 1.3 s for one that has been confirmed.

Demand is never held to the limit. Others' traffic can push it to its floor, and a wrong guess must not delay a read. The
price: when demand alone fills a slow path, it queues there first come, first served, as it did before.

At first batched demand was held, since it shares the bulk lane, and what was not held ran up a debt without bound. A rebuild's floor is
12% of `link.gbps`, which can be far above a wrong limit, so batches could then wait for seconds. I found this by reading, after the
independent check saw reads time out during rebuilds on overloaded cores. None of my runs had batch reads. Prefetches could starve the same
way, and now keep an eighth of the limit. The measured figures are all from before these changes.

## What the machines taught

The first controller passed everything in virtual time and in namespaces. On the machines it cut a healthy link from 7,400 to
2,050 blocks/s.

| mistake | what it did | now |
|---|---|---|
| Noise was uniform and independent in the rig. | Real lag has a long tail, and rises with load. Runs of late echoes came about once a second, and each set the limit to whatever was being sent: 11 Mb/s in a quiet phase. | A queue that is not expected must reach three tolerances and two blocks. A new rate lapses in 240 ms. |
| The limit grew with bytes sent. | Behind a 50 ms queue it reached 1,600 Mb/s before any answer came. | Only prompt answers raise it. |
| The tolerance followed the noise without bound. | A queue that built slowly passed for noise, until 45 ms was tolerated: p99 ratio 32. | At most one idle round trip, or 250 µs. |
| Single blocks, to keep the queue short (9e351cd). | See below. | Batches of three at least. |
| A floor of one block a round trip (9e351cd). | Between namespaces that is 160 Mb/s, twice the path: p99 ratio 29 to 49. | 8 Mb/s. |
| Any growth gave a rate. | Someone else's burst looked like a steep slope. In the rig, prefetch kept 10% of what the bursts left. | Lag that comes in one leap gives a pause and no rate: 93% or more. |
| An echo every 500 µs. | On a healthy path at full speed, p99 was 61, 70 and 69 µs against 56, 60 and 52. | Every 3 ms from a server and 10 ms from a node, until one is late. |

**Batches.** A hidden hop may absorb no burst, so a batch stands ahead of demand, and the rig preferred single blocks. But
each packet costs a one-core machine processor time, and it then stalls. The probe's p99 on the cut path, in ms, with the three
settings alternated, against 6.5 with no load:

| batch | three runs | blocks/s |
|---|---|---|
| 1 block | 33, 14, 19 | 2,050 to 2,180 |
| About 2 | 7.8, 8.5, 5.3 | 2,230 to 2,300 |
| About 6 | 13, 6.4, 6.8 | 2,290 to 2,340 |

Three costs 1.2 ms at 80 Mb/s, so a batch is smaller where that is over two round trips.

**A witness that joins behind a queue** takes it for the idle path, as LEDBAT's latecomers do. So witnesses change only while
the path is clear, and every 2 s bulk traffic rests for one round trip. If that round trip was really a queue, the rest drains it.

## Busy hosts

On a healthy link between namespaces, servers held a limit about equal to their own demand for 5 to 20 s at a time, and prefetches got an
eighth of it. I logged every echo, with 12 busy loops on the cluster's 8 cores. Lag had a median of 110 µs and a p99 of 2 ms, and the
tolerance, which follows the quietest witness, was 80 to 120 µs. So half of all echoes were late, and four in a row came dozens of times
a second. A rate learnt from such a run is whatever was being sent, which is like the last one, and so confirms it.

| option | result |
|---|---|
| The kernel's receive time for an echo | Rejected on paper. TCP gives that of the last segment read, which on a busy lane is later. |
| Disprove a limit with a burst above it | Rejected on paper. On a path that is really slow, that is the queue that we avoid. |
| Runs that end by themselves raise the bar to twice their lag | No false limit. But a real queue also comes and goes as it begins: the tunnel's p99 ratios rose from 1.27 and 1.39 to 1.38 and 1.47. |
| The same, but not while a queue is expected | 1.27 and 1.42. A slow node's own bursts then raised its bar, and its p99 ratio was 3.4. |
| **The same, and only if one witness is three times as late as another** (e15a00e) | Both tests hold. On that distribution of lag a limit binds under 2% of the time, against 67%. |

The bar fades in 4 s, and stops at 4 ms. So busy hosts find a real queue later, by about the lag that they have anyway.

## Narrow paths

Between namespaces the ratio was 2.4 to 6.5, and I blamed batches and the device's queue. A list of the slow reads showed something else. They came for about 130 ms
in every 1.4 s, whenever the limit crept up to the rate and emptied the hop's token bucket. Ten probes come together, and need nearly all of that bucket.
A pause drained the queue but left the bucket empty, and a margin of 5% took 130 ms to fill it.

So where a block outlasts a round trip, a confirmed rate is held for 8 s and tried in about 30 ms, a pause also fills the bucket, and blocks go singly. In the rig the
ratio fell from 6.95 to 0.94. The price is that recovery takes up to 8 s. Real runs hold in four of five once the rate is known.

The old runs at a router came after those at the device, and so began with the rate known. With the router first, p99 was 52 to 68 ms. Half of the excess waits in
sockets, where no echo meets it, so the first guess was twice the rate. Halving it gives 0.5 to 6 ms. That still breaks the promise in most runs: 25 slow reads are allowed, and
the first two bursts of probes make 20.

I first sent no echoes at all beside demand. Witnesses were then first asked behind the queue. Demand now sends 20 a second.

## Left open

- On 13 machines, finding the rate once took three attempts over 3 s, with reads of up to 330 ms. Earlier runs, at 85fecbb, gave 1.06 to 1.26. I did not find out whether that is chance or a change since.
- A tenant with 26 blocks a second was 15% off in one second at 52 machines, which is four blocks. It was not traced.
- A hop that only some peers share, such as a rack's uplink, is missed whenever a witness is on its near side.
- A hop with a queue for each flow delays no echo. Demand is then fast, but weights are ignored.
- A confirmed rate fades over some minutes without load. Learning it again takes a queue of 50 to 200 ms at 80 Mb/s.
