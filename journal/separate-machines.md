# Separate machines

## Faults

[The independent check](independent-check.md) at b03d57b, once, on 11 virtual machines (AMD EPYC, joined by tunnels with a
round trip of about 2 ms): a reference host, three with a controller and an etcd member (1 core), four servers (2 cores) and
three compute hosts (4 cores, four agents in all). Links were set to 1 Gb/s, and timeouts were the defaults.

The schedule was `play servers clocks` beside `play etcd`, then these from outside, about 10 s apart: power loss of a server,
of a server already cut off, of a compute host and of all three controllers; a split with a controller, a server and a
compute host on one side; a mute server; a deaf server; a deaf compute host; a paused compute host; and a controller cut off
from the servers.

In 3.5 million reads and writes under those 25 faults, no read was wrong and no write was lost. The deadline check failed
for calls that need a controller, and a controller suspected four healthy servers: the other page has both.

| fault | slowest shared read or write on a healthy host, ms | slowest sealed read, ms |
|---|---|---|
| None, or a clock step | 35 | 21 |
| A server is killed | 108 | 39 |
| A server restarts empty or damaged | 100 | 35 |
| A server is stopped, started, killed and started on old data, within 3 s | 1044 | 41 |
| A server is paused, is mute or loses power | 329 | 43 |
| A server is deaf | 599 | 26 |
| A compute host is paused, is deaf or loses power | 431 | 28 |
| All controllers and etcd lose power | 28 | 25 |
| All servers restart cleanly | 1391 | 493 |
| All servers are paused for 1.5 s | past the 2 s deadline | 1507 |

Two aims were missed: 500 ms for a failover with a deaf server or on old data (the latter also passed 1 s), and 20 ms for
sealed reads, which these machines barely meet with no fault. Neither miss was looked into.

## Load

The aim was 13, 52 and 520 machines. Requests for 13 and 52 were refused six times over two attempts, and one gave 10: three
servers and six nodes of one core each, and a controller. So whether throughput for each server holds as a real cluster
grows is unknown. [scale.md](../docs/scale.md#separate-machines) has the figures at that one size, from commit 6bbc345.

**A slow wire on the server's own host stalled the link.** Rehearsing in network namespaces, with a token bucket of 80 Mb/s
under a configured 250, six flooders got half the wire and a probe's p99 was 270 to 540 ms. The pacer timed the backlog as it
does on the emulator, but a real device frees its bytes in lumps: the samples ran from 0.1 to 430 Mb/s, and a low one stood
for 200 ms. Every earlier test had used the emulator. With no estimate at all, the backlog alone holds the pacer back
(475ea25): 96% of the wire, shares within 5.4%, and a p99 of 15 ms. That is the 64 KiB that a device may hold unreported.

**A queue beyond the host is invisible.** On the machines, the same cap lay inside the tunnel. The server saw no backlog,
sent at its configured rate, and the queue held whatever the jobs' windows allowed: a p99 of 190 to 460 ms, and shares that
ignored the weights. With `link.gbps` set under the cap, both promises held in three runs. I sketched two remedies and built
neither. Counting unacknowledged bytes lets one dead or slow peer stop the link, and delayed acknowledgements hide a batch
for each connection. Having agents report their lag, and slowing the link when all of them do, should work. But it is a
congestion controller, and one that mistook a busy agent for a slow path would cost every real deployment throughput.

**Scans broke p99 with no cap at all**, at 5 to 11 times, while six flooders on a fuller link did not. I blamed the nodes'
single cores. But a node that ran only probes saw the same 25 to 30 ms, and so did bare datagrams from it to the server
(22 ms, against 3 to the controller). So the queue is on the server's side of the tunnel, after our sockets. Scans come in
bursts to one node at a time, where flooders are steady. At 70 Mb/s it was gone. I did not find out more.

In the second and third rounds the rivals started 16 s after a killed server had rejoined, and shards were still moving.
Their worst second was then 88% and 46% off, against 7% in the first round, and 4.8% at most over the phase.
