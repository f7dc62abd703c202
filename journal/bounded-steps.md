# No step that grows with a cache or with the jobs

## Dropping blocks

**Problem.** A failover, a closed link, a deleted region, a seal and a close each walked whole caches under the agent's lock. At 8 GiB that stopped every
tenant for a second, and leases lapsed.

| option | verdict |
|---|---|
| The same walk in small steps, confirming the map at its end | The fence, and so every writer of the shard, would wait seconds for the largest cache. |
| A list of blocks for each shard and region | Two more cache misses for each fill, and still linear in what is dropped. |
| **A number for each shard, which readers check** (0bc651e) | Chosen. |

A cached block used to name its two servers. It now names its shard and the shard's *term*, in the same four bytes, and the lease table gives the servers.
A reader checks the term after the leases, or a lease that was granted after the drop could vouch for the block. Beside 4 GiB the longest read
across a server's death is 17 ms, as it is beside 16 MiB.

Regions need no number. A job goes on hearing a closed region's invalidations until its blocks are gone, so they stay right even if it opens the region again.
A deleted region's blocks are still its last values. One sweep frees all the kinds, 128 frames every 50 µs. Until it gets there, the predictor takes a
dead block for cached, which costs a miss where there could have been a prefetch.

**The trials could not see a reader that ignored terms.** That planted bug passed 20,000 seeds, because the sweep emptied their tiny caches before any
lease came back. Half the trials now sweep once a second, and seed 11 catches it. The first such run also found a real fault: deleting a region that
a job had closed, but still heard of, threw.

## Idle jobs

**Problem.** Each turn of each thread looked at every job's rings, and each sleep wrote a flag to each. 1,000 idle jobs made a miss 14 times slower.

A bitmap of busy jobs would be the cheapest to poll, but every tenant could write it. Instead a job that has been quiet for 4 to 8 ms is *parked* (84f3ae8): its
flags say that nobody is looking, and its doorbell names it. A hit must ring too, or the predictor would never see it. That costs each hit one load, and no fence: a
hit that is missed in the race is found with the next access. Beside 1,000 idle jobs a miss takes 0.97 of its time alone.

Three smaller walks over all jobs went the same way: on each open and close, every 2 ms for unused prefetches, and under the lock for `/stats`.

## Batches of writes

**Problem.** A `put` raised another tenant's read p99 10 times on its node and 4.5 times elsewhere. Its 256 writes in flight shared the reads' TCP streams and
demand threads at the agent and at both copies, and a server that outran its warmed pages faulted under its lock.

Beyond a tenant's fourth pending write, the write, its replication and both answers now take the bulk lane (e511b60). An invalidation can overtake such an
answer, so it cancels the caching of the written block. Trials catch the lack of that at seed 4. A server holds these writes while its pages are not ready, and the
agent's demand thread takes few in a turn. With four a turn (448ade7) the ratio was just over 1.5 on the node and 1.0 elsewhere, and with two 1.4 and 1.1. The other parts were not
measured apart.

It costs the writer. On 12 busy cores one thread's batches made 163k to 186k blocks a second before, and 88k to 113k with turns of two. A job that is the only one awake now gets turns
of 16, and makes 131k to 162k. Part of the remaining loss came with writes becoming patches.

## What still grows

An invalidation visits each job of the partition that has the region open. A failover and a close look at every fetch in flight.

## Detaching

Detaching dropped every block, 32 for each hold of the lock, and a job that started just after one of 2 GiB took 175 to 270 ms in place of 60. Dropping only unsettled prefetches
(2538407) served stale reads: a stopping agent detaches jobs whose programs still read their caches, and goes on confirming invalidations.

The cache now has one flag that ends it (4cbed3a), which a hit checks last. Checked before the leases, it could be seen clear just before a later grant vouched for an old block. By
`job_costs attach`, a pass over 56 MiB takes 39 to 59 ms just after a job of 2 GiB, and 38 to 49 after a rest. Beside 32 GiB of a writable region, a neighbour's longest read across a
server's death was 27 ms, in one run.

## Ring memory

A job's 5,120 channels span 35 GiB, which a program could make the agent touch, whatever its tenant's share. Charging whole channels would take 7 MiB for each thread, most of which use 4 KiB of buffers.
So each buffer is charged when a request first uses it (5597d6c). The first 8 MiB are free, or a job whose cache fills its tenant's share could read nothing. A refusal fails that one call.
Event rings are not charged: only the program writes them.
