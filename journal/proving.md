# Looking for wrong answers

**Problem.** The protocol departs from the starting design in nine places, and its bugs need two or three changes of the
map within one write. [coherence-protocol.md](coherence-protocol.md) lists what was found. This is about the tools.

| found by | what | could the others have? |
|---|---|---|
| Reading the rules | The no-backup epoch, the reset that loses write records, a block that travels without its record, a late heartbeat that deposes a live server | Spin confirms the first three. It has no heartbeats. |
| Spin, after 8 million states | An acknowledged write that surfaces later | The simulator missed it in 15,000 seeds, and hit it once in 40,000 after faults were brought to 10 ms apart. |
| The simulator, in its first 300 seeds | Zeros from a sealed region, and data lost by two clean restarts | No: the models have neither sealing nor a gap between a restart and its admission. |
| The drill on real processes | A sealed read that stayed on a deaf server | No: it costs only time, and trials bound time only after healing. It now has a test in simulated time. |

## The fix that took two tries

A retry is acknowledged because its block has moved past it, while the other copy holds a second, unfinished application
of the same write under a higher version. The obvious fix gives the block a fresh version when it is committed again.
Spin broke that after 44 million states: the fresh version also lifts an old value past the record of a *different*
write, which is then acknowledged without ever being applied. A version does two jobs. The epoch orders copies, and the
sequence says which writes a block follows. So only the epoch is raised, and records compare sequences.

## Keeping the models small

One model with messages, clocks and reconfiguration was never going to finish, so there are two. Even the second took 8.7
million states for three changes, one write and one crash. Making a restart and its admission one step, and having a
server forget the parts of a map that it will not look at, brought that to 3.2 million with two crashes and a resume. The
first of those is exactly where the simulator then found a bug. Three servers, three changes and two writes still take
51 million states, so they run only with `--deep`, and so do the two rules that only they expose.

## The checker

Writes carry unique values, so a read names its write, and linearizability needs a sort and no search. A test compares it
with trying every order, on 20,000 small histories.

## What I got wrong about the simulator

- I expected 50 to 100 ms a seed. It is about 5, so thousands of seeds can follow every change.
- "One loss at a time" first meant that every shard had two copies. Fifteen of 15,000 seeds then reset a shard: a server
  that held nothing had died unnoticed, a second died, and the controller chose the first as the new backup. That is two
  overlapping crashes, so the limit now also needs the map to know of the first. It is a real edge of the promise.
- A planted bug, a reader that skips its check of the slot, took 13,598 seeds to catch with pauses at random. Pausing a
  reader whenever it has copied a block whose lease has lapsed catches it in 143.

## Two losses taken for one

Seed 23576 fails at 6622968, with "shard 0 was reset after one loss". No seed had failed at 2479d12.

| ms | what happens |
|---|---|
| 3758 | The shard has full copies on servers 2 and 0. Server 1 is falsely shown as down. |
| 3762 | Server 1 crashes. The map looks settled, so the trial allows another loss, and server 2 crashes 0.8 ms later. |
| 3771 | Server 0 is falsely suspected, and becomes a base. |
| 3799 | Server 1 was heard lately, so it is marked up, and named as the backup. |
| 4088 | Both return empty. Writes might have been acknowledged by those two alone, so the base is not believed, and the shard is reset. |

I first blamed the condition for a second loss, saw no rule that could close the gap, and had the docs ask for a second's wait. There is
one: [confirming-a-return.md](confirming-a-return.md).

## Packed writes, and a review of stranded ones

`ff_write_batch` sends many whole blocks as one write, which the trials never did. A third of the seeds now do (9744815), and treat a batch as in
doubt after any error but the two that the header exempts. That found nothing wrong. A planted bug that caches one block's bytes under
another's number is caught at seed 25.

The fault that strands writes (d181fa8) was read by a model that had not written it. It only adds a cut, a suspicion, a pause and a swap,
each of which the trials already allow, and it loses no data, so no excuse is widened. The bug that it was written for is caught at seed 27, which has it.
Its swap skips a quarter of the shards, so it does not always line up. No test required it to run at all, and one now does.
