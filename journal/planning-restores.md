# One planner for restores, and what a checkpoint records

**Problem.** Independent testing of 0.8.0 found about 30 ways in which a checkpoint or a restore went wrong. Most had one of three causes. A checkpoint knew its tables only by names whose meaning changes.
The command and Python each planned a restore by name, and made missing tables after the others were overwritten. And every restore set the same mark.
The bugs are in [bugs/](bugs/), and [restoring-in-place.md](restoring-in-place.md) has the design that this builds on. In each table below, only the last design was built, so the others have no figures.

## What a checkpoint records

| design | why not |
|---|---|
| Put other tenants' tables in a folder of their own, and keep the mark empty. | It needs no bytes on disks, but changes the documented layout, and nothing would tell a new checkpoint from an old one. |
| A list with each table's owner, path and region id. | `job.restore` by name needs the id as much, and has no list. Nor have the checkpoints of 0.8.0. |
| **A list of names, each the tenant's own or another's.** | It is synced with the copies while it is still hidden, so there is no second wait for the disks. |

The id was needed only to know whether a table whose header is lost has the snapshot's kind of rows. The catalog knew that all along: a copy is placed like its original, so all the descendants of one region are hashed by its id.

## Who owns a restore's mark

| design | why not |
|---|---|
| A count of the restores under way. | A killed one never leaves it, and the next can't tell it from a paused one. |
| A private region, which goes with its process. | It outlasts a dead node until an operator acts. |
| A term for every write, which the next restore waits out. | Every repeat would wait, and a slow link would miss the term. |
| **A mark that is set only within the restore's open call.** | The servers already know which calls are half done, and when a dead node's have ended. |

A cut passes only when no call is open, so a mark that is the same before and after one belongs to a restore that writes no more. That one test serves the next restore, `checkpoint --force` and every snapshot.
The marks are now swapped in batches, which also ends the two commits for each table.

**What is left.** A call lapses if its agent is gone for longer than the job's timeout, or its servers lose power. A restore that is paused for that long can be taken for dead.
It checks its marks every second and after any failure, and marks the tables again if they have changed. If it is killed within the one batch that it sends before that, those rows are unmarked. `spec/restore_marks.pml` has no such lapse.

## A length that is lost

No restore can know it. An append into spare room changes only the header and the rows, which are in the servers' memory. After a power cut, a table that had five such appends and one that had none leave the same catalog and the same disks.
The first must come back longer, so as to give no id out twice, and the second must not.

| design | why not |
|---|---|
| Take all the room as rows. | It was built and undone. Two tables of 1,000 rows came back with 2,024 and 33,768, and so with different ids for the next item. |
| Take the room only if the region has grown since the snapshot. | It passes both reproductions, but has the first bug for appends within the room, and the second after any growth. |
| A commit for each append. | It keeps the exact length, but puts a controller on the path of writes. |
| **The snapshot's length, or the restoring handle's.** | Ids from after the checkpoint are [given out again](bugs/table-shrank-after-a-power-cut.md). |

**Left to try.** Keep the saved length, but have the restore write a new generation into the header, with that length. A handle that knew the table longer in an older generation would then refuse the ids beyond it. That doesn't help a program that has kept ids elsewhere.

## A keyed table that has lost blocks

| design | why not |
|---|---|
| Replace the region, and have handles follow its name. | Pins, states and pickles hold its id, it needs the room twice, and a grantee can't do it. |
| Empty the index, and write the snapshot key by key. | A power cut would take seconds for each million keys, and readers must be told all the same. |
| **Take all blocks back, between two changes of a generation in the header.** | Every read must check that afterwards. |

[keyed-tables.md](keyed-tables.md) lists what goes wrong when an index goes back. Readers meet half of each index only while the generation says so. No place is given out twice, so a stale writer can't hit another id's row.
A writer that is stopped between its check and a write to the index, from before the loss until after the restore, can still spoil that. The manual has always said to stop the writers first.

## Figures

Three servers on a busy machine, with 0.8.0 and this run alternately. The restores are of `tools/time_restores.py 26 1 inline`, and each cell has the range of one of three runs, in ms.

| | 0.8.0 | now |
|---|---|---|
| Snapshot | 98; 99; 136 | 107; 96; 109 |
| Restore, nothing changed | 581-647; 476-504; 364-418 | 88-108; 81-108; 59-69 |
| Restore, every block changed | 559-647; 461-575; 390-421 | 114-128; 104-147; 88-126 |
| One table through the node | 42-48; 33-43; 32 | 42-61; 35-49; 38-39 |
| `fairfetch checkpoint` | 1,238-1,490; 1,355-1,389; 1,240-1,361 | 1,416-1,531; 1,262-1,387; 1,235-1,368 |
| `fairfetch restore` | 610-636; 673-732; 439-473 | 159-202; 156-170; 120-248 |

Large tables were not timed. The look at each of a snapshot's extents adds one small read for each 128 KiB.

A warm lookup in a keyed table of 100,000 rows of 32 columns, in µs of the thread's time. The check of the generation costs about 0.5 µs a call, and the larger calls vary by more than that.

| ids | 0.8.0 | now |
|---|---|---|
| 1 | 0.84, 1.49, 0.90 | 2.26, 1.39, 1.36 |
| 16 | 1.87, 2.59, 1.44 | 3.30, 3.60, 1.93 |
| 256 | 12.3, 11.6, 18.6 | 17.4, 19.5, 14.3 |
| 4,096 | 201, 187, 286 | 199, 259, 205 |

## A wrong turn

The class for one snapshot was first called `Snapshot`, as is a struct of `fairfetch top`. The command linked, and then freed one with the other's destructor. Eight of the reproductions took its crash for a refusal, and passed.
