# Snapshots of tables that are being written

A trainer had no checkpoint: reading its tables while others wrote them gave rows from different steps. A snapshot must have each call wholly or
not at all. But a call is up to thousands of messages, which the program hands over one by one, and it may be stopped between any two.
[snapshots.md](../docs/guide/snapshots.md) has the rules that came of this.

## Designs that were weighed

Only the last was built, so the others have no figures.

| design | why not |
|---|---|
| A gate at every agent, and a cut once all say that they are quiet. | Any dead node of 400 holds up every snapshot. An agent that has started again doesn't know of a call that its predecessor left half done, and such a call can still succeed. |
| Colouring each call as before or after the cut, and applying late "before" writes to the kept blocks too. | Nobody would wait, even for long calls. But an optimizer's rule would run twice on different bytes, ranks would have to agree on a colour, and the snapshot would be a state that the table never had. |
| Claims at the servers, two turns of marks, and a gate that only helps. | Built. What is right depends only on what the primaries have applied, so the gate can open by itself at any time. Idle nodes are never waited for. |

Its price is that there must be a moment with no call half done. Several writers whose calls each take well over 0.1 s can make a snapshot time out.

## What was wrong at first

- The agent took the marks once a turn was clear and counted as many changes as the turn before. Spin found a joint step that this divides: rank 1 has
  written before the first turn, rank 0 writes just after its server's second mark, and rank 1 ends just before its own. The *first* of the two turns must be clear.
  The model's `WITHOUT_A_CLEAR_TURN_BEFORE` is that mistake.
- Each new copy of a shard began a dead node's claim afresh, so every later failover stopped snapshots for 11 s more. A run on real processes went 60 s
  with none. A silent agent's claim is now passed on with the time that it has left. At first a copy that then heard the agent assumed the longest timeout
  of all, 15 minutes, which seemed too rare to matter. Seed 249 of the simulator met it, so the whole time is passed on too.
- A claim outlasts its writer's timeout by a second, and a snapshot gave up after one timeout. So with the defaults a node's death always failed a snapshot. It now waits a quarter longer.
- Only renewals said that calls had ended, and an agent stops those when its last writable region closes. It now says so then too.
- A step that failed can leave a row's new state as a debt beside the row. Copying blocks alone would have given that row its old state, so debts are paid into the copy.

## Speed

`tools/time_snapshots.py`, on 4 servers and 2 nodes that shared 16 cores of a busy machine. Each row is seven snapshots. The worst is usually far above the
median, probably when the servers use new memory.

| tables | writers, and rows in a call | snapshot, median (worst) | longest call (before) |
|---|---|---|---|
| 1 × 1 MiB | none | 20 ms (23) | |
| 26 × 1 MiB | none | 58 ms (65) | |
| 2 × 8 MiB | 4, 100 | 48 ms (58) | 10 ms (7) |
| 1 × 1 GiB | none | 366 ms (1,080) | |
| 1 × 1 GiB, two runs | 2, 30,000 | 851 and 1,333 ms (1,548) | 96 and 145 ms (46 and 20) |
| 26 × 40 MiB | 2, 26,000 | 1,080 ms (1,226) | 224 ms (15) |

The last call misses the aim of 0.2 s. The gate can account for 0.1 s of it at most. Earlier runs of that row, before the changes below, gave 78 and 164 ms,
so the noise is as large as the effect there. On the row above it:

| what a primary keeps of a block that changes | longest call, in each run |
|---|---|
| All of it, on the heap. | 231, 283 ms |
| All of it, on huge pages. The guess was that page faults cost the time, and it gained nothing. | 190, 297 ms |
| Only the sectors that change. With that, writers of a marked region no longer wait while the kernel is slow to provide the copies' memory. The two were not timed apart. | 96, 145 ms |

The copies are ordinary writes, so a snapshot costs each server a copy in memory and a transfer to the backup. For 1 GiB on four servers at 25 Gb/s
the links need 86 ms. Sharing frames between a table and its snapshot would need neither, and move the cost to each block's next write. It was
not built: a frame's sums for pieces depend on the block's key, and readers derive them without the lock.

## Replacing a checkpoint

With `replace=True` and 400 tables, 1 kill in 25 left some names with the new moment and the rest with the old, and so no whole checkpoint. The catalog has no call that publishes many names in one commit.
Until it has, a snapshot of several writable tables refuses `replace`. A restore keeps it, since its sealed sources let it be repeated.

## What testing found

A separate load checked over 600 snapshots and restored copies through about 1,000 faults, against a record of adds, scatters, steps, appends, optimizers' steps and those of two ranks. None divided a call that had succeeded, or lacked one that had returned.
What broke was progress. A dead agent's lapsed claim began again at each new copy of a shard, so every later failover stopped snapshots for longer than their timeout. With the first fix one mix of faults let 2 snapshots through, and with the second 71.
A table that was restored from a sealed copy could not grow. And killing a program while it replaced a snapshot of 400 tables left names of two moments once in 25 tries, and never in 60 with 26 tables.

## A planted bug that only one seed caught

"Snapshot after one clear turn" stopped being caught for the second time when unrelated messages changed, since only one of the hundred random trials had ever met its case.
That case needs two slow links at once: a step's last write waits on one, while the snapshot's second turn waits on another. Of 40 seeds, these caught it:

| trial | seeds that caught it |
|---|---|
| No faults, and one packet in 2 to 20 late by up to 5 or 30 ms | 0 in 23 settings, and 1 in one |
| One link at a time stalls for up to 10 ms | 0 in all 18 settings |
| Overlapping stalls of up to 6 ms | 0 or 1 |
| Overlapping stalls of up to 30 ms, six servers, and a step of two blocks | 11 |

`Snapshots.ShowOneMomentThoughLinksKeepStalling` is the last, with 20 seeds. Adding lucky seeds to the random trials, as was done the first time, lasts only until the next change.
