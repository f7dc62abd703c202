# A killed program's write replaced a later one

**Found by** independent testing of writers that are killed.

**How it showed.** A program wrote 1 while its agent was paused, and was killed and reaped. Its successor on another node wrote 2. The block then read 1, in 5 of 22 rounds.

**Cause.** The thread that takes writes from a job's ring could run before the session's thread had noticed the closed socket.

**First fix.** The agent looks at the program's socket just before it sends each part of a write, retries included, and stops vouching for the writes of a program that has ended.
A write that had been sent before the death can still be held up on its way. No check can end that, since a pause may follow any check, and the successor's node knows nothing of the first program.
That made such a write void within a lease, where it used to last for its whole timeout.

**Test.** `test_killed_writer.py`.

**Cost.** One `poll` for each message of a write.

## The write that is already on its way

Only the primary sees both writes, so it would have to learn that the first program outlived the second write. These ways were weighed, and the third was built.

| way | its drawback |
|---|---|
| The primary asks the agent again before it applies any write | A second round trip for every write. |
| It refuses a write that was sent before the block's last change, and the agent sends it again if the program lives | A time for each block, which must survive a failover. On a hot block a write would seldom find a gap, and could starve. |
| It holds such a write and asks the agent, with later writes behind it | That is right, and starves nobody. But every write to a hot row takes the second round trip, and a paused agent stops the block for a lease. |

[protocol.md](../../docs/design/protocol.md#writes-that-time-out) has the rules. These choices keep the third way's cost small:

- What counts is when another write *arrived*, and not when it was applied. One that arrived before the question can't be a successor's. So the questions about a hot block overlap, and each overwrite takes one more round trip however many wait.
- The notes of arrivals need not survive a failover. A new primary asks about every overwrite that was sent before it took the map.
- The writer is a process, and not a node. A successor on the same node can overtake on the other lane, which `ItsWriteIsNotOvertakenOnItsOwnNodesOtherLane` shows. A process's own writes never cause a question.
- Adds and steps pass a first hold. If they passed every hold, an overwrite beside steady adds would ask for ever, so the second stops them.
- A swap is an overwrite too, which the first version missed. Its comparison doesn't protect a successor that writes the expected value, as one does that frees the dead program's lock.
- Acknowledgements carry the server's clock. By grants alone, an agent's estimate lags by up to 2.5 ms, and every write of that time would count as later.

The notes would be cheapest in the block's own bookkeeping, but that has no room within its 1%. So they are in a table of fixed size.
The first table had 32,768 places and no keys, so blocks that shared a place passed for each other. Four nodes that set 4,096 rows each in blocks of their own then fell from 2.07 to 1.68 million rows a second.
The table now has keys, in sets of four, and is wrong only if all four were changed while one write was on its way.

**Tests.** `EndedProgram.*` and `spec/late_writes.pml`. A fifth of the simulator's seeds kill writers, and find the bug within 400 seeds if the rule is taken out.

**Left.** A thread that ends while its process lives is not seen to end, so its write is bounded only [by its timeout](ended-programs-write-lands-late.md). An agent that is paused between its write and the question holds that block for a lease, as a paused sharer does.

## Cost

`contended_writes --seconds 1` on an otherwise idle VM with 32 cores of an AMD EPYC, two servers and four nodes on loopback. Thousands of rows a second before → after, as medians of four alternating runs, with the first table.
The change that [withholds owed states](state-lags-a-step-in-doubt.md) is in it too, and touches only the steps. Runs of one commit differed by up to 1.7 times, so only differences of a fifth or more show anything.

| each call | one node | four, in their own blocks | four, in the same blocks |
|---|---|---|---|
| sets 1 block of 1 | 20.2 → 22.8 | 31.3 → 32.7 | 29.5 → 27.1 |
| sets 1 block of 4,096 | 20.9 → 22.3 | 35.0 → 34.5 | 36.0 → 33.5 |
| sets 1 row of 16 | 22.8 → 21.9 | 33.8 → 33.5 | 41.1 → 31.4 |
| adds to 1 row of 16 | 21.2 → 21.2 | 31.8 → 36.3 | 41.1 → 43.0 |
| sets 4,096 rows of 262,144 | 1,856 → 1,683 | 2,071 → 1,684 | 2,143 → 1,299 |
| adds to 4,096 rows of 262,144 | 1,889 → 1,686 | 2,121 → 2,026 | 1,995 → 2,083 |
| steps 4,096 rows of 262,144 | 370 → 393 | 397 → 407 | 383 → 356 |

So overwrites of the same blocks by several nodes lose a quarter to two fifths, and nothing else shows a cost but for the first table's needless questions.
The table with keys has not been timed. `LargeBatches.OfTwoProgramsInTheirOwnBlocksAreNotAskedAbout` shows that it asks none in such a case.
