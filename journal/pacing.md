# Keeping the queue in the scheduler

Priority means something only where the queue is. It kept forming somewhere else.

## On the wire: measure, don't steer

The scheduler sees only bytes offered and bytes still waiting. A feedback controller was expected to swing.
But a wire with a backlog runs flat out, so two looks at one backlog give its rate exactly. The pacer runs at 98.5% of
that, and forgets it after 8 MB, which is how it finds a wire that has recovered.

- Timing from one backlog to the next was rejected on paper: a thread that is held up in between reads as a slow wire.
- At first a throttle from 25 to 20 Gb/s was never measured, because each backlog drained before the next pick: p99 ratio
  1.31 in virtual time. A new backlog now asks for a second look halfway through it.
- Bulk traffic first kept 4 of the bucket's 16 blocks free, in batches of 4 to 12. A reserved block saves demand 1.3 µs,
  beside a real round trip of 45, and small batches cost the sender dearly. It now keeps 2, and sends 6 to 18. Two bulk
  threads went from about 74% of 25 Gb/s to 81% (on different machines), and three reach 96%.

## In a socket: the node's thread is the narrow place

The first flood on real processes left the probes alone, but gave a job on the flooder's node a ratio of 6.3. An agent
takes in a fraction of a link, so the flooder's answers queued in the bulk socket, and the neighbour's prefetches came
late behind them. A window can't fix that: it must be deep for the server's scheduler to set shares.

So each block says how long the server held it. The rest of its round trip, over the idle path's, is queueing elsewhere,
and the node slows its asking until that is a few batches. With everything else the same, the neighbour's ratio was 9.0
without this and 1.5 with it (one run each, on a loaded machine).

It had a dangerous first form. It sped up by 3% for every 64 arrivals, so after one 60 ms stall of the agent it sat at
3,000 blocks a second, and took too few samples to recover. An incast found that. A limit now has a floor and lapses in 10 ms.
The stall was the planner serving 100 jobs' hints before it looked at a socket. It now returns after 20 µs.

## In the demand thread

See [demand-floods.md](demand-floods.md) and [own-cores.md](own-cores.md).

## In the emulator

A node's wire was charged when the agent read its socket. A thread that was late, at either end, turned a paced flow
into a burst, and demand reads waited behind it: 24 to 34 µs at p99 beside a flooder's batches, on a wire as fast as the
only link that fed it. Frames now carry their sender's clock. A bulk frame that is later than the least transit may use
time for which the wire has been idle since, and never more. The same wait became 0.

This makes the emulator kinder, and only to the loaded side, so ratios from before 33c2fc7 can't be compared with later
ones. Kernel receive timestamps were rejected on paper, since they miss a late *sender*.

## After a server's death

The link took 75 to 120 ms to settle, and one tenant got nothing for up to 80 ms.

The first guess was that its hints had died with the server. They had, and an agent now asks the other copy, but the hole
stayed (115 ms). A log of each job's state every 4 ms showed the tenant with 64 requests at a server whose link was
*idle*. Each new map had voided its queued requests, and the agent had asked again. The server kept the old ones, and
charged a block's time for refusing each. They now expire at once and cost nothing: 30 ms.

Share errors in the second after a death are still 3 to 9%, against under 0.1% after a throttle. I guessed that the
checker counts waste from the dead server, which the survivor never hears of. Judged by the survivor's own record, one run
fell from 5.4% to 0, but another rose from 9.2% to 14%, so that is not the whole cause.

The cause was the *returning* server. It soon carries some of each tenant's blocks, which arrive early and out of order, and
the 15% tenant used only 8% of those. The scheduler knows the accuracy on its own link, as the simulator's checker does,
but the drill's checker mixed both links. Three records judged both ways gave 8.1, 8.0 and 8.7% mixed, and 0.8, 1.1 and
0.5% by the link's own blocks. The checker now does the latter, still from the agents' record. Telling every server of every
outcome was rejected on paper: 120 times the reports, to punish a tenant on one link for its guesses on another.

## A window too large for a small share

A job kept at least 16 prefetches at the server. At 25 blocks a second they outwait their 200 ms, and one run of 900
tenants dropped 27,000. The least window now follows the wait, down to 2. Shares did not change. I had hoped that it would
mend the slow recovery on 2 cores, and it did not.

## A crowd of jobs on one thread

When the agent's demand thread took over the planning, an incast of 100 jobs on one node collapsed: their misses filled
the thread, so their hints were not read in time, so they missed. Link use when slowed 5 times, one run each:

| | link | bystander's ratio |
|---|---|---|
| all on the demand thread | 68% | 1.34 |
| planning gets as long as demand just took | 77% | 1.66 |
| no limit from the node's intake (I suspected it), with and without that | 68%, 85% | 1.1 |
| a planner thread | 96% | 0.94 |
| beyond 8 jobs, three in four planned on the bulk thread (kept: it needs no core) | 97% | 0.91 |

## Incast turns into demand

A job that catches up with its prefetches promotes each one, and 300 such jobs fill the link with demand, which starves
prefetch, which keeps them stalled. With jobs twice as fast as the link, over 95% of blocks went as demand. That is no
loss of link time, but demand costs far more processor time a block. Not promoting would make the jobs' own reads wait a
whole round of the prefetch queue. It also means that a bystander is safe only within its fair share of demand: a probe
at twelve times its share waited 0.9 s with prefetching off. The drill's jobs therefore compute at the link's pace, and
its bystander reads at half its share.

## The drills' own mistakes

- A link that the machine can't fill proves nothing, so each drill first tries the machine, and slows the link if it must.
- A reconnecting flooder gave the probes a ratio of 17 to 22, even on a node that it never touched. It shared their
  process, and its `mmap` calls held up the page faults of their logs. The logs are now touched first.
- Three drills were once made easier after failing: five nodes for seven, extra hints after a silence, 900 tenants at
  half the rate, and steady jobs beside the reconnecting ones. Each had hidden something real, described above and in
  [own-cores.md](own-cores.md). 68b226f restores them.
- Restored, `reconnect` filled 86 to 88% on 32 cores. Attaching takes 10 to 50 ms, with nothing waiting, and that was
  counted as an idle link. It also cut the flooder's measured share to 0.7, which would have hidden a gain of 40%. Now all
  its jobs leave together, and link and share are judged while it is attached. The p99 is judged both ways.
- The kill drill at 25 Gb/s keeps its p99 and shares on 32 cores, but fills 78 to 93%: rebuilt and demanded blocks are
  copied, not spliced. It is slowed two times.
