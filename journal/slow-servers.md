# Slow servers

**The problem.** A batch waits for its slowest server. One that was stopped for 60 ms in every 75, or whose link fell to 1%, missed no heartbeat. Nothing named it, and every job's adds fell by half or more.
The hard part is to find such a server and no other, since a wrong verdict copies a server's whole memory, twice.

## The evidence

| what to measure | |
|---|---|
| Gaps between heartbeats, as in 0.5.0. | Replaced. It sees only stalls of over 0.1 s, and no narrow link. |
| Agents time every read, and report to the controllers. | Built in b8856dd9, where it named servers in 2 to 9 s. Not carried over. It adds shared counters to the couriers' path, and can't time writes. A server with no work looks sound to it, so it needed checkups as well, as a second detector. |
| The link scheduler's own estimate of its path. | Not built. It says nothing of stalls, or of a server with no work. |
| A controller times checkups, which the server sends back. | Chosen. The same measurement convicts and acquits, with or without load, and no read pays for it. |

- **A late heartbeat starts an examination.** Checkups all the time would cost a controller of 120 servers 48,000 messages a second. Both ailments make heartbeats a millisecond late as soon as they hold anything up.
- **Checkups leave at random times,** 5 ms apart on average, since an even pace can fall in step with the stalls. One that takes over 10 ms is late. Late time adds to the server's account, and all other time is taken from it.
  So only a server that is late for most of the time is ever convicted, after 3 s more late than prompt. One answer counts for 0.3 s at most, so single pauses don't add up.
- **Each goes to a steady peer too,** and is late only if the peer answers in under half the time. That cancels the controller's own pauses, its distance and its link, and a host that is overloaded throughout.
- **Long ones show a narrow link.** They double up to what a link at 1% needs 25 ms for, and 512 KiB at most. They stop growing once the peer too needs 2 ms, so a cluster whose links are all narrower than `link.gbps` is not flooded.
  A sound server gets such a series every 3 s at most, and only while its heartbeats are uneven.
- **Load is an excuse.** Late time doesn't count against a server whose link is half full, or that does a quarter more than any steady one. The second excuse ends if it does under a quarter of what some server has lately managed, so a hot server that falls ill is found too.

**Nobody is named unless most servers are steady.** That rule was not enough at first. With all six servers stalling out of step, one was still named.
Its peer was always one with no checkup outstanding, and so one that happened to be running. Peers now take turns whatever their state, and a wait that the peer shares counts in the server's favour.

## The remedy

It is 0.5.0's: the server is marked down, if the others can do without its memory and its disk, and comes back at once if another fails. b8856dd9 instead added a mark to the map, and moved copies away as a drain does.
That keeps two running copies throughout, but needs new rules in placement, balancing, routing and relays. Marking it down leaves its old blocks as a base, which a merge can still use.

A server may be slow only when it has work. So each relapse within an hour doubles the time for which it must be sound, from 4.5 s to ten minutes.

## Figures

Eight real servers on links of 1 Gb/s, with three jobs that each made 40 calls a second of 256 rows. The machine's load was 70 to 90 on 32 cores, and each row is one run.

| ailment | named after | adds a second, before and after | reads |
|---|---|---|---|
| Stopped for 60 ms in every 75 | 6.2 s | 38.5 and 37.9 | 38.5 and 38.0 |
| `tc` holds its port to 10 Mb/s | 7.6 s | 34.7 and 37.6 | 36.0 and 36.4 |

No sound server was marked down in those runs, nor in 15 minutes of restarts and rebuilds at loads of up to 140. In the simulator, both ailments are named within 9 s under reads, sealed reads and writes, and the jobs then have 80% of their rate or more.

**A wrong guess.** At first one long checkup for which the peer needed 2 ms ended the series. On an overloaded machine that is common at any length, and at a load of 131 a narrow link took 24 s to name. It now takes three in a row.

## What is left

- A server that is late for under half of the time is not named, though it can slow jobs by a third.
- 512 KiB cross 1% of a link of 100 Gb/s in 4 ms, which is not late. Such a link is found only by its queue.
- Checkups take the controller's path, so a narrow hop that only nodes cross is not found.
