# A program fetches its own missed blocks

**Problem.** A miss was a ticket to the agent's main thread, which took the agent's lock twice: to ask, and to answer. The planner holds
that lock too, so a planner that lost its core held up every job's misses. Blocks also had their own messages, retries and routing
beside those of rows.

**Decision.** A miss is a parcel, through the same `Fetch` and couriers as rows. The agent keeps only prefetches, and has no readers,
groups or timeouts for blocks any more.

## Getting the block into the cache

Only the first was built. The others were reasoned about.

| option | verdict |
|---|---|
| The program copies it into a spare page and offers that (`cache/intake.h`) | Chosen. Nobody waits, and the agent copies nothing. An offered block hits at once for all the job's threads, under the stamps. |
| Put it in the row cache | It would lose the learned eviction, and the predictors would have two caches to look in. |
| A ticket that asks the agent to copy it | The copy is under the lock, and a second read just after the first would miss. |
| A lock for each job | The planner would still hold it when it loses its core. |
| Receive demand straight into spare pages | Saves a copy, but parcels would need scattered rooms. Offers were a fifth of the program's time in a long range, so this is the next step. |

The price: when no cell is free, the block is not cached, and two threads that miss one block at once both fetch it.
Programs mark the blocks that they are fetching, since the agent would otherwise prefetch a hinted batch while the program fetches it.
`spec/intake.pml` holds in 4.5M states, and fails without any one of its five rules.

## Late prefetches

A promotion used to be a message from the agent. Now the program fetches the block as demand, and the agent cancels that one piece of the
prefetch, so the other 31 blocks of an extent stay prefetches. A prefetch that is expected within the time of a miss is waited for instead.
Waiting for those within four misses gave no clear gain on two traces.

## Relays

A relay now holds a whole message until its blocks are there. Its stripes are named by their shard too. A tenant writes the shard, and a wrong
one could give zeros, which the relay would have passed to other tenants. Relayed demand still takes the server's main lock.

## Measured

One miss of 4 KB took 14.1 µs at the median, against 14.2 before, on 16 cores of a very busy machine. So the hop through the lock was never
its cost. In the simulator, two tenants' batches now keep their fifth of a node's link beside single reads, and an incast of 300 jobs keeps
its p99 (331 µs against 378). Both were known issues.

## What the tests found

| test | cause |
|---|---|
| `DamagedSealedRead.GoesToTheBackupWhileThePrimaryCantBeMended` | After a wrong sum the read went straight to the other copy, so the first never learnt of its damage. It is now asked once more, with checks. |
| `Relays.TwentyAreOne` | The rule that spills prefetches to the other copy had been left out, so each copy saw only ten nodes. |
| `TimeoutsTest.AThreadThatComesBackLateLooksAgainBeforeItGivesUp` | A stall before the first poll was not allowed for. |
| `Overload.AServersDeathFailsNoReadAfterAnotherWasSuspected` | 2 of 128 reads timed out, until [fills made way for merges](bugs/overload-turns-a-fault-into-timeouts.md). The first guess was that retries slow the merge. Two kinds of back-off changed nothing, the merge takes 1.83 s of the 2 s with no reads at all, and the node sent only 246 messages. Giving batches to the simulated demand threads did not help either. |
