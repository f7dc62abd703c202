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

[scale.md](scale-runs.md#separate-machines) has the figures for 13, 52 and 520 machines. The first runs, at 6bbc345, had only
10, and found three things.

**A slow wire on the server's own host stalled the link.** Rehearsing in network namespaces, with a token bucket of 80 Mb/s
under a configured 250, six flooders got half the wire and a probe's p99 was 270 to 540 ms. The pacer timed the backlog as it
does on the emulator, but a real device frees its bytes in lumps: the samples ran from 0.1 to 430 Mb/s, and a low one stood
for 200 ms. Every earlier test had used the emulator. With no estimate at all, the backlog alone holds the pacer back
(475ea25): 96% of the wire, shares within 5.4%, and a p99 of 15 ms. That is the 64 KiB that a device may hold unreported.

**A queue beyond the host was invisible.** On the machines, the same cap lay inside the tunnel: a p99 of 190 to 460 ms, and shares
that ignored the weights. [slow-paths.md](slow-paths.md) has the remedy.

**Scans broke p99 with no cap at all**, at 5 to 11 times, while six flooders on a fuller link did not. I blamed the nodes' single
cores, and then a queue in the tunnel, since bare datagrams to the server were as slow. Both were wrong. A trace of echoes
showed 170 round trips of over 15 ms, and all of them ended in the same 20 ms of a 100 ms cycle. The guest counted 16% of its time
as stolen. So the host stops the whole machine, as a processor quota does, once it has handled too many packets. No
scheduler can reorder that. With 30 scans in place of 18 it happens without prefetching too, so **the ratios under scans are lower now
because the baseline is worse**: p99 is about 40 ms against 35.

### The share error of 88% was the checker's

It came in the rounds after a killed server had rejoined. A pinned region is pinned to shards, and rebalancing had given some of
them to the other server, which sent the rivals 2,950 blocks/s beside server 0's 7,400. That link was not contended, and the report added both
up. In namespaces, rivals after a kill got 29% of their blocks from elsewhere, and after loading
the region again their worst second was 6.6% off. The report now refuses such a phase, and `repin` loads the region again. Shares on
one link *while* its shards move are not measured on separate machines.

### Choosing the rate

| `link.gbps`, at 13 machines | scans' blocks/s from a server, without prefetching and with | what limits them |
|---|---|---|
| 80 Mb/s | 2,240; 2,230 | Demand alone fills the links, so prefetching has nothing to do. p99 ratios ran from 0.8 to 2.4. |
| 160 Mb/s (chosen) | 3,240; 3,410 | The machines' stalls. Flooders still fill a link. |
| 250 Mb/s | 3,680; 5,320 | The same. |

I chose 160 because it is about what scans had carried at 250, and expected them to fill it. They did not, and carried less: far more of
their blocks went singly, as demand. 250 would have been the better test of prefetching, but there was one run at 520.

### What 520 showed

- It started in seconds, and 400 nodes added their tenants and loaded 12.7 GiB in under 50 s.
- Scans got 19% less from each server than at 13, and 37% less without prefetching. A scan waits for whichever server is stopped, and the median read
  took 3 ms in place of 2. I guess that each host's hundreds of peers cost the tunnel more for each packet, but did not measure it.
- In the incast, server 0 sent 42 prefetches a second, and 2,590 blocks on demand. Probes of that server waited up to 1.5 s at p99, against 60 ms
  without prefetching. That fits ten readers of one tenant taking turns with 300 other tenants. The median began to climb after 4 s, about when a scan
  left its relays, and a late relay also sent readers back to the copy. With both changed (c8eac9a, 0465b87), the ratio on 130 machines fell from over 4 to under 0.5.
- The flooders' p99 ratio of 2.8 is from stalls on the same 100 ms cycle.
- The check's `recovery` is marked as violated, by 19 notes that a server began a phase late. I had left 1 s between commands, and on servers
  those only take samples. It gave no other reason, and the other checks held. The run was not repeated.

## Prefetching doubled the stalls

**The kill's ratios of 2.1 to 5.8 compared a kill with no kill.** With a server killed in the baseline too, they are 0.51 to 1.42. Against the old
baseline they are still up to 2.9. A control of off against off gives 0.77 to 1.26, from about 2,300 reads of server 0. The scans' own misses had
never been timed, and they were the worst: 2.6 under scans and 6.5 in the incast, at 63403b3.

A guest spends four context switches on each packet, and has used its quota at 7,000 to 10,000 a second. Scans that fill their links catch up with
their prefetches and promote each one, so 77 to 89% of blocks went singly. A block then costs what it does without prefetching, but readers offer
more of them. The quota is gone sooner in each period, and the stall is longer.

Most options were first tried between namespaces, joined by a scratch program that added the tunnel's delay and a quota of packets. It gave the
machines' ratios within a factor of 2. Those trials were a few lines behind switches, and were not committed.

| 13 machines, scans | packets a block | held up | p99: probes of server 0; scans' misses |
|---|---|---|---|
| As it was: off, and on | 2.5, 2.7 | 8%, 9% | 29, 29; 15, 16 ms |
| No polling, a fifth of the echoes: off, and on | 2.2, 2.4 | 2%, 4% | 17, 20; 7, 9 ms |
| That, and readers always wait 30 ms, with longer turns and deeper windows | 0.8 | 0% | 1.6; 31 ms |
| Slower machines at 63403b3: off, and on | 2.0, 2.1 | 10%, 20% | 20, 33; 13, 34 ms |
| **Readers wait half a stall while there are stalls** (e53712a): off, and on | 2.1, 1.3 to 1.5 | 12 to 18%, 5% | 25 to 29, 14 to 21; 25 to 29, 26 to 29 ms |

- I expected cheaper packets to mend the ratio. They helped the baseline as much, and made it worse.
- Always waiting is wrong. With N readers at a full link and k blocks a turn, each waits N × k block times, so its own ratio is k. Only where stalls are already its tail is that free.
- A wait of 2 ms, to stand in for the demand queue, lost a fifth of the throughput. Holding requests back while demand queued saved nothing above the noise. Nor did leaving more of the burst to demand.
- The first trigger, three stalls a second (a835481), also fired with two cores for each server. Scans' own ratios rose from 1.0 to 1.8 before it to 1.7 to 4.7. It now takes 15% of the time.
- In the incast, prefetching was *slower* than none: 874 blocks/s to a scan against 1,052. Prefetches wait at every server, so all looked equally busy, and one link stayed two thirds idle. A copy where
  demand waits now ranks below one where only prefetches do (ca3dc80): 1,046 against 871.
- The kernel probed every idle link each second, between renewals 2.5 s apart. That is up to 2,000 packets a second at a server with 520 peers, by arithmetic, and may be much of that run's loss. It now
  follows the lease. It was not measured at 520.

**Left open.** Two-core servers break the probes' ratio, with stalls too rare to wait for and of unknown cause. At 52 a scan may wait 16 ms and then meet a stall. With three servers, each one's
backups seem all to lie on the next, so a hot server has two links and not three.

## 540 daemons on machines of eight cores

At c5d378f, on 10, 30 and 60 machines. [earlier-figures](earlier-figures.md#separate-machines) has the figures.

**Layout.** Every machine runs two servers and seven agents. I rejected 15 machines of servers and 50 of agents on paper: a server's machine would
handle 76,000 packets a second, twice as many. The price is that a tenth of the traffic stays on its machine at the smallest size, which flatters that size.
The 10 and the 30 ran at the same time, on different machines. The hosts withheld 0.1 to 0.9 of a core from the mean machine, and over 4 from one.

| ms, pooled: p99 off; on | 10 | 30 | 60 |
|---|---|---|---|
| Scans: probes of all servers | 9.6; 17.4 | 13.6; 27.2 | 37.9; 67.0 |
| Incast: its own misses | 16.7; 30.9 | 11.1; 24.7 | 21.3; 57.0 |
| Incast: probes of the hot server | 35.7; 35.4 | 69.5; 29.9 | 197; 78 |
| Jobs: column scans' misses | 15.4; 35.9 | 19.6; 95.2 | 38.2; 152 |
| The same: how many there were | 208,672; 1,718 | 480,608; 4,523 | 839,840; 20,061 |

- **Scans and the incast** move 1.5 to 3 times the blocks with prefetching, and every read is slower, the median too. One link at 98% beside idle machines
  (`slices`) costs nothing. So I take it to be the tunnels' and the hosts' load, which no scheduler of ours orders. I did not show that: these phases have no bare probe.
- **The hot server's probes**, which were at 26 times on 520 one-core machines, are now faster with prefetching.
- **Column scans** keep one miss in 40 to 120, and those are the ones that met a stall. `readahead` does the same: 2.0, 5.0 and 3.0.
- **Shares at 60.** The rival on the machine that lost 4.2 cores got 250 blocks/s of its 1,550, in every slice. I did not find out whether its agent limited itself.
  At 10 and 30, one rival's first 0.1 s was up to 25 times its share, probably because it began before the others, and the rest of each slice was level.
- **`auto` did not beat `readahead`.** In 10 s PageRank makes a small part of one pass, so there is no history to use, and the scans suit both.

The 520 one-core machines were not run again.
