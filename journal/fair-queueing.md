# Sharing a link: which queue, where, and by what weight

Virtual-time figures come from `build/release/bin/link_study`, and repeat exactly, but for the nanoseconds.

## What was taken from the literature

Only abstracts and summaries were read.

| source | what it gave |
|---|---|
| Goyal, Vin and Cheng, start-time fair queueing (SFQ) | Its fairness holds however the server's capacity varies. No tag depends on the rate, so nothing is stale when a link shrinks. It also gives low-throughput flows a low delay. |
| Lenzini, Mingozzi and Stea, on deficit round robin (DRR) | DRR is O(1) only with quanta so large that latency and fairness suffer. |
| Herbert, byte queue limits | A scheduler decides nothing unless the queue forms above the device. Count bytes, and keep just enough below to avoid idling. |
| Wang and others, Canvas | Each application gets its own swap cache, prefetcher and bandwidth, scheduled in its own host. |

## SFQ against DRR

DRR is commit 2527743. Its round is 8 blocks a waiting tenant, 5 ms at most, and a flow that left with some deficit goes
next when it returns, which is kinder than the textbook.

| | SFQ | DRR |
|---|---|---|
| Share error, 30 tenants, 25 Gb/s, virtual | 0.7% | 0.3% |
| The same, 900 tenants, shares of 67 blocks or more | 1.9% | 19.6% |
| The same at 8 Gb/s; smaller shares | 1.8%; 1.3 blocks | 3.5%; 2.1 blocks |
| Real processes, 900 tenants, slowed 3 times, three runs | 2.0, 2.0, 2.0%; 1.2 blocks | 4.9, 4.3, 4.3%; 2.4 to 2.7 blocks |
| A light tenant's wait among 30 and 900, p99, virtual | under 10 µs, both | 0.6 ms and 10 ms |
| Push and pick, 900 tenants, three runs on a busy machine | 49 to 76 ns a block | 40 to 52 ns |

The wait decided it. Most tenants are not backlogged, and a prefetch that waits a round is a miss. The guess beforehand
was that the two would tie on shares. DRR's 19.6% was not traced: probably a heavy tenant's quantum exceeds what its
window keeps at the server, and it forfeits the rest.

## What SFQ needed

- **A new weight must move a waiting flow at once.** Weights follow accuracy, so they change between a small tenant's
  turns. Charging at the next turn gave errors of 3.1 blocks (11%). Correcting the tag but not the heap gave 2.3. A heap
  that knows each flow's place met the limit of 2.
- **Turns of several blocks.** A send costs as much as five blocks. A turn is at most 5 ms of the tenant's share, so it
  costs 0.5% of a second's count, and small tenants still go block by block.
- **Turns that share a send.** With 900 tenants a turn is about 4 blocks, so a batch went to several nodes. A turn may
  now come 250 µs early if it is for the node that is being sent to. That went in with other changes, and was not measured alone.
- **A little credit.** Pure SFQ takes away for good what a tenant misses while one of its threads is held up. A
  returning flow may catch up on 5 ms. At first the flow that woke first took its credit against nobody, and the second
  waited milliseconds behind it. Letting newcomers start level with that flow was far worse (43,900%), since all 900
  inherited its credit. Now a newcomer cuts back anyone who is further behind than its own credit.
- **One pace at both ends.** With nodes at 98% and servers at 99%, a tenant that was due 99% of a link could not take it,
  and its rival's error was 8.8%.

## At the server, or at the client alone

Eight nodes, one server, 25 Gb/s, virtual time. One tenant is 15% accurate and floods, and one is accurate. "Nodes alone"
is Canvas's placement rebuilt here: fair queueing and pacing in each agent, and a first-come server.

| scheduling | flooder's nodes | p99 ratio | link | share error | useful blocks/s |
|---|---|---|---|---|---|
| server and nodes | 1 or 7 | 1.00 | 99% | 1.1% | 647k |
| server alone | 1 | 1.00 | 99% | 1.1% | 647k |
| nodes alone | 1 | 131 | 100% | 353% | 400k |
| nodes alone | 7 | 131 | 100% | 296% | 445k |
| nodes alone, each capped at an eighth | 1 | 1.00 | 25% | 283% | 100k |
| nodes alone, each capped at an eighth | 7 | 1.75 | 91% | 568% | 175k |

The capped rows are from commit b139c27's turns of 12 blocks, their best: today's longer turns make the ratios 4 and 12. A
node can't see the other nodes, so it either overfills the server's link or leaves it idle, and a tenant multiplies its
share by spreading out. The server alone is not enough either. From seven nodes, requests bounced off its full queue so
fast that the run did not end, and it can't protect a node's own link.

On real processes (`drill flood --length 0.25` at 70e89ff, with the switches of 2c1f25e; six nodes, 24 cores, two demand
threads, 25 Gb/s, three alternate runs). The last two columns are beside an accurate, backlogged rival.

| scheduling | p99 ratio | link | others' job time | flooder over its share | useful blocks/s |
|---|---|---|---|---|---|
| server and nodes | 1.08 to 1.18 | 97% | 1.03 | 1.00 | 636k to 637k |
| the same, plain weights | 1.17 to 1.26 | 97% | 1.02 to 1.04 | 3.83 | 469k to 478k |
| nodes alone | 5.3 to 6.5 | 100% | 3.3 | 0.88 to 0.90 | 660k to 663k |
| nodes alone, each capped at a sixth | 1.42 to 1.66 | 92% | 1.13 to 1.15 | 0.90 | 646k to 649k |

A first set, at 2c1f25e itself, had a baseline that was slowed by needless wake-ups. It gave 4.1 to 4.9 for nodes alone.

I expected nodes alone to get the shares badly wrong here too. They did not, because this drill puts both tenants on
nearly every node, which is the one layout in which local shares add up to global ones, and in which a fixed cap wastes
nothing. Even so they lose the p99.

## What accuracy buys

On the same link, plain weights deliver 419k useful blocks a second, and weight × accuracy 647k: 54% more (34% on
real processes, where honest jobs have a third of the link either way). The accurate
tenant goes from half of the link to 87%. Demand's p99 is the same either way, since priority protects it, not shares.

Outcomes fade exponentially, because a checker can then reproduce the value at any moment. With buckets, being one
half-bucket out of step was worked out to cost up to 8% during a change. Fading stops at 16 outcomes, so silence clears no
record. The price is that a tenant with about 10 blocks a second needs 1.2 s to recover, not 1.

## What the scheduler cannot do

[The design](../docs/design/prefetching.md#limits) lists the limits that users meet. These are narrower:

- A tenant that is due a whole link, through one node that also uses other servers, loses each turn for which it is late.
- Long batches, large gathers of rows, many writes at once, and reads beside their own tenant's prefetches share the bulk lane's sockets with prefetches.
- A hop that queues each flow apart may be missed. Demand is then fast, but weights are ignored.
- Single reads that fill a slow hop, or reach one node from several servers, go first come, first served.
- Jobs that outrun the link turn their prefetches into demand. A crowd on one sealed extent is relayed, but on a writable one, hints gain it nothing.
