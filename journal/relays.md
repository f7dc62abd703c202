# Relays for crowded extents

**Problem.** An extent that everyone reads had two links. 900 jobs that scan 512 blocks need 300 ms of those, with or without
prefetching. At three times Tarnwell's size their p99 ratio was 23. The [nudge](incast.md) only chose between many short waits
and a few long ones. Those jobs miss about 650 times each, so the promise allows each five or six reads over 70 µs in the
whole incast.

**Choice.** A sealed block needs no lease, so any server can pass it on. I rejected three other designs on paper:

- More copies, placed by the controller, come a map and a fill after an incast of 4 ms is over.
- A copy that pushes blocks to relays must see every request, so its processor would be the next limit.
- Agents that serve each other would spend a node's link on other tenants, and nodes have no scheduler for what they send.

All figures below are simulated, one run each. The variants were switches of a few lines, and were not committed.

## The tree

900 jobs on 360 servers cross a barrier and scan 512 blocks.

| | reads over 70 µs, a job | the incast, ms |
|---|---|---|
| 12 nodes to a relay, 8 children each, fetches stay prefetches | 16.2 | 6.4 |
| A waiting reader promotes its whole stripe | 8.7 | 6.4 |
| The same with 4 children | 4.0 | 4.7 |
| Every fetch is a batch read | 1.9 | 3.8 |
| **Promoted once a second tenant wants it; 8 nodes to a relay, 2 children at the root** (d1440b3) | 1.5 | 3.7 |
| Without the second tenant's promotion, stripes of 16 | 4.6 | 4.6 |

One of the 1.5 is block 0, which nobody foresees. Making every fetch a batch read would let one tenant's guesses outrank other
tenants' prefetches, so it lost although it is simpler. Two tenants that act together can still do that, for blocks that 16 nodes
ask for. Stripes of 8 to 32 blocks did alike. An agent must carry its place into the next extents: without that, 300 jobs on a
busy cluster had 22 slow reads each instead of 4, since each extent's copies serve its first 16 nodes themselves.

## Mild crowds

The first version made ordinary jobs worse where 80 of them share a small table, as in `tarnwell-scaled.toml`. Logging why each slow
read was slow showed that most were misses which had been sent away from a copy that had room, to a relay that had to fetch.
The next most were late prefetches at such a relay. Each costs two round trips or more.

| | columnar jobs' p99 ratio, that scenario cut short | slow reads a job, 300-job incast on a busy cluster |
|---|---|---|
| No relays (a22baa4) | 2.9 | not counted |
| Every read of a crowded extent is sent away | 1.6, and embedding jobs 2.0 | 1.6 |
| Single reads only from a line of 8 | 1.8 to 2.3 | 2.0 |
| A late prefetch is asked of a copy too, while its line is short | 1.3 | 6.4 |
| The same, and promoted at the relay as well | 1.8 | 7.6 |
| Such shortcuts get half of the link | 1.1 | 3.6 |
| **A quarter** (b706731) | 1.1 | 1.5 |

Unlimited shortcuts fill the root's link, which starves the tree, which makes more prefetches late.

## Wrong guesses

- A cold read climbs the tree, so I let it jump to the top. The two top relays then had the queue: the incast's p99 went from 38 to
  50 ms (400 times slower), and its slow reads from 1.5 to 2.1.
- With 200 nodes on 16 servers the p99 ratio was 1.59. I blamed nodes piling up in the first places, and built both a round-robin
  of places and relays that pass extra nodes down. The first only moved the bad case to other sizes, and the second never fired. Counting what each
  server sent showed the primary with a line of 51 and all others with none. It fed every tree and held a place in each,
  and closed-loop readers all end up at the slowest server. Without a place for it, eight sizes gave 0.56 to 1.15.

- I removed the nudge as needless, with its test. That test's region is writable, and has no relays: its slow reads went from 591
  to 7,389. Both are back (1b8048f), for such blocks only.
- I tuned only on a region of 16 extents, and let a run keep its place for 32. On 520 machines, which scanned 256 extents, the
  copy filled with demand after 4 s. Either the runs had ended when their crowd was too spread out to be noticed, or late relays had
  sent everyone back to the copy, which then kept them late. The simulator reproduced neither. I changed both (c8eac9a, 0465b87).
  On 130 machines a bystander's ratio then fell from over 4 to under 0.5. I don't know which of the two did it.

## Scattered crowds

The scaled incast's p99 ratio stayed at 1.8 with idle processors. I had blamed the first read at the barrier. Logging each read's position showed
that it was the first read of the run: 300 jobs each want one of 32 blocks, before anything has been prefetched. A cold tree of three levels
moved 1,200 blocks for those 300 reads.

A *spot* is one server for one block, straight below the copies. Times are in ms, 200 times slower, where a round trip takes 4.

| | first read: p50, p90 | p99 in the first second | with prefetching off: p99; a job's stall, s |
|---|---|---|---|
| The tree | 21, 44 | 32 | 12.2; 2.03 |
| Fetches by relays count as part of the copy's line | 21, 44 | 32 | |
| A spot for the refused read, and the tree for the next | 13, 15 | 23 | |
| Ask the copy each time, and be sent to a spot | 13, 15 | 21 | |
| Spots for all single reads, as many for a block as it needs | 13, 15 | 14 | 14.4; 2.55 |
| One spot for a block, and the tree for those that don't fit | 12, 14 | 14 | 27.9; 2.40 |
| **The same, only if the crowd is scattered** (35d465d) | 12, 14 | 14 | 12.0; 2.01 |

The two rows before the last would have passed more easily, by slowing the baseline: readers in step need the tree, which fetches stripes ahead of them.
Spots take three blocks in four from the backup. All of them gave a p90 of 17, and half gave 16.

On real processes, a relay's first blocks also waited for a handshake and for fresh pages, and a death moved every place. Servers now link ahead,
make the cache resident, and leave a gap for the dead (6012fa1). I measured these only together with other changes.

## Do jobs need spots and shortcuts?

Simulated, one run each, on parts of `tarnwell-scaled.toml`. Mean job time in seconds, and p99 in ms.

| jobs | prefetching off | both | no spots | no shortcuts |
|---|---|---|---|---|
| The incast | 8.107; 12.2 | 6.254; 12.7 | 6.264; **20.6** | 6.255; 12.7 |
| Columnar, `--length 0.3` | 24.49; 4.0 | 9.508; 5.5 | 9.513; 5.3 | 9.502; 5.7 |
| `ivf`, beside those | 24.76; 4.0 | 9.308; 4.1 | 9.324; 4.0 | 9.317; 5.2 |

Job time needs neither. Shortcuts are gone (89d1399), so a reader behind a silent relay now waits two retry periods. Spots stay: they are real
capacity, and without them the incast's p99 ratio is 1.7.

## What is left

A barrier's first read takes four or five round trips, as it does without prefetching. A job that misses fewer than 100 times in all
has that read in its p99, and only because prefetching removed its other misses. Noticing the crowd after 16 reads instead of
32, 12 nodes to a relay, and 6 children all made it no better (ratios of 1.65 to 2.04, against 1.66).

A crowd that is spread over many extents from the start is never noticed. A run whose crowd has gone keeps using relays for up to
4,096 extents, at several times the traffic: answers don't say whether a relay shared the block. A writable extent still has one link.

## The rules

When a crowd reads one sealed extent, other servers pass its blocks on. Each *stripe* of 8 blocks has a tree of the
servers that are up, worked out from the map so that any run of stripes loads them evenly. The shard's two copies are its root, with one child each, and every other
*place* has four children. A few dead servers' places go to stand-ins, and the others keep theirs. Servers link to each other
as soon as they are in the map. A cluster of one or two servers has no relays.

1. An extent is *crowded* at a copy once about 16 nodes read it, and their reads are 32 ahead of a sixteenth of the link.
   The copy then refuses its prefetches and batch reads at once, and names a place. Eight nodes get each place in turn, so
   the tree grows with the crowd. It refuses a single read only while eight or more wait.
2. The agent asks the server at that place. For a lease it goes on doing so for that extent. Prefetches and batch reads that
   run on into the next extent take the place along, for up to 4,096 extents. Single reads follow only in an extent where one was refused.
3. A relay fetches the stripe once from its parent, checks the checksums, and keeps it in a ring of 16 MiB. Its answers
   wait in its own scheduler like any others.
4. The fetch is made in the first asker's name, as a prefetch if that is what it sent. It is promoted to a batch read once
   a reader waits for the stripe or a second tenant wants it. Use is reported to the relay only, so the servers above it
   go by the accuracy that they have measured themselves.
5. A read that finds its prefetch at a relay promotes it there.
6. A relay that can't get a block within four retry periods refuses it. On a refusal, a damaged block, a closed link or a
   wait of two retry periods, the agent asks a copy. After one refusal or wait the copy may send that read away once
   more, and the agent then waits twice as long. Otherwise the copy must serve it.
7. If an extent's last 32 reads were of 15 blocks or more, its crowd is *scattered*. Its single reads then go to each block's
   *spot*: one server, which fetches just that block from a copy. A spot that is 16 reads of a block behind sends further readers
   to their places in the tree.
