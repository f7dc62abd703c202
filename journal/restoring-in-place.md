# Restoring a table in place, and checkpoints as commands

**Problem.** The only way back to a snapshot was a writable copy that replaced the table. Every open handle then gave `FF_NOT_FOUND`, so resuming a trainer ended the programs that served its tables.
It needed the table's room a second time. And a power cut lost all that the trainer had not itself saved and synced. [snapshots.md](../docs/guide/snapshots.md) has the rules that came of this.

## Designs that were weighed

Only the last was built, so the others have no figures.

| design | why not |
|---|---|
| Replace the region, and have handles follow the name. | It is atomic, but needs the second room, and every cache, pin, optimizer and pickle holds a region's id. |
| Give the region a new generation in the catalog, whose blocks fall back to the snapshot's. | It takes constant time, but adds a rule to every read, write, fill and save, and ties the table to the snapshot's life. |
| Lock the table, copy blocks of rows and of states, and unlock it. | A restore that dies leaves readers waiting, or else rows without their states. |
| Ordinary writes that the primaries make themselves. | Built. Replication, invalidation, seeds, lost blocks and the tenant's share of the link all come with them. The price is that rows change one by one. |

**States that lie apart.** Two whole-block writes can't change a row and its state together, and an unpaid debt would later undo the state's. So such rows go by a step that sets both, which took three lines in the step's rule.
Steps refuse lost blocks, so two passes before it write those whole, the state's first.

**Leaving equal blocks alone** makes the cost follow what has changed, and lets a second try go on from the first. But it turns a write into a read, and each of these had to be added for that:

| the block is written anyway if | otherwise |
|---|---|
| it is doubtful | A node that has not confirmed the invalidation still serves the older row. |
| it has debts | A step too small to change the row's bytes would change its state afterwards. |
| its shard has changed since both its last write and the snapshot | An earlier primary's unfinished write could win at a later failover. Without the snapshot's epoch in this rule, one restart would make a restore write every block of a sparse table. |

**A wrong guess** was that the agent must check its leases again when a primary reports, as after a read. The check at the start is enough, since any later write is concurrent with the restore.

**Late writes, both ways.** The usual restore follows a trainer's death, and adds and steps of dead programs were applied whenever they came, since they "replace nothing". They would spoil a restore, so those from before one are now asked about.
The server's own writes had no term, since a snapshot's go to hidden regions. A restore's have one, which only the program's questions put off.

**Tables that have grown** keep their length. Handles remember a length, and check it only for ids beyond it, so a shorter table would have acknowledged writes to rows that it no longer had.
That still happened if the header was lost, and the length with it. Taking all of the region's room for the length would have added rows that nobody appended, and reading the header after each write would make all writers wait for every append.
0.7.0 checked the length after a write unless the leases on the header's shard had held since it last did. A header that is damaged in both copies ends no lease, so writes were still lost then,
which a test showed by flipping a bit in both servers' memory. Now [every write first reads the header](#a-write-trusts-no-length).

**A checkpoint's mark** is an empty region, with the number of tables in its name. Any bytes in it would need a second wait for the disks. Renaming the folder in its place would not show that a table had been deleted from it.
The controllers give the age, so that the metric still rises when the command has died.

## Figures

`tools/time_restores.py`, with four servers and a node on 12 quiet cores, and no emulated link. Rows are 64 floats, with row-wise Adagrad's states inline. Times are in ms, and each run is given.
They were taken before writes were prepared without the lock.

| | 1 MiB | 26 × 1 MiB | 13 × 250 MiB (3.4 GB) |
|---|---|---|---|
| Snapshot | 38 | 74 | 413 |
| Restore, nothing changed | 20, 19, 24 | 40, 45, 52 | 98, 91, 97 |
| Restore, 1% of the blocks changed | 20, 20, 20 | 46, 54, 51 | 130, 138, 137 |
| Restore, every block changed | 18, 22, 21 | 55, 45, 44 | 421, 404, 413 |
| One of the tables from another's snapshot, through the node | 20, 21 | 17, 16 | 396, 388 |
| `fairfetch restore`, every block changed | 36, 38 | 80, 76 | 515, 568 |
| `fairfetch checkpoint` | 124, 128 | 268, 273 | 10,193, 21,100 |

A changed block has one changed row. With the states apart, and writes prepared without the lock, 3.4 GB took 497 ms for the snapshot, 140 to 167, 200 to 225 and 675 to 753 ms for the three restores,
and 11.5 and 22.0 s for a checkpoint. Those restores cost a step for each row that differs, and one of every row was not timed. The 26 small tables took 111 to 750 ms in that turn, for a cause that was not found.
Each second checkpoint took twice as long as the first, which was not explained either.

**What stands in the way.** A restore of every block costs what a snapshot does, and by the code for the same reason: both copies check each of the snapshot's blocks, 1.7 GB a server. That was not profiled.
A checkpoint waits for three copies on disks, which here are 10 GB on one virtual disk that others were using. A `sync` alone took 7.8 s. It writes every block each time: saving only those that changed since the last would need segments that refer to another region's.

## Checks

The simulator restores beside steps under random faults, and `spec/table_restores.pml` fails without any one of its seven rules. `spec/shared_frames.pml` is the first model of shared frames, with six.
It held without the rule that a waiting share holds its frame, until it checked that the frame is in use when the share's turn comes: with two blocks, nobody took the freed frame in time.
A planted restore that shares a damaged frame was not caught at first. The frame keeps its checksum, so the test's read had it mended. The test now looks at both copies before it reads.

**What the commands may delete, and when they may take a checkpoint.** At first any subfolder called `checkpoint-NUMBER` with no mark counted as unfinished, and was deleted. Hugging Face's trainer gives its own folders such names.
Going by the six digits would still take its step 100,000, so a checkpoint now has the mark `.begun` from before its tables, for two more commits, and loses its marks last.
A restore that was killed left rows of two moments in 18 of 33 tries, and `--every` then made those the latest checkpoint. In 0.7.0 a region `.restoring` in the folder held checkpoints off. Looking for it before and after a snapshot would miss a restore that fails and is repeated in between,
so it was renamed to `.restored`, whose id was not to change. `job.restore` knows no folder, so 0.8.0 [marks each table](#the-mark-of-an-unfinished-restore) in its place.

## The mark of an unfinished restore

A mark must outlast its program, follow the table through a renaming, go when the table goes, and be seen by whichever tenant takes the checkpoint. It must also show a restore that fails before the snapshot's moment and is repeated before the second look. Only the last design was built.

| where the mark is | why not |
|---|---|
| A region for each table, deleted at the end. | The repeat erases it between the checkpoint's two looks. |
| The same, kept and replaced. | It stays in every listing, `get` and mount. And a tenant lists only its own names, so a grantee's restore would not hold off the owner's checkpoints, nor the owner's those of a backup tenant. |
| The table's header, which a snapshot would copy atomically. | Bare rows have none, and it changes two stored formats. |
| An open call that never ends. | Nothing could end it after the program's death, without a new rule at the servers. |
| **The `modified_at` of the table's record.** | Built. Only sealed regions used it, and the catalog refused it for others, so no stored value reads as a mark. It now lets any writer of a shared region set it. |

A restore sets it to 0 before its first write, and to the time once the missing tables have been made too. A checkpoint reads it from a controller before and after its snapshot. No node is told of the change, so a dead trainer's node delays no restore.

Snapshots don't look at it. A failed call may be in a snapshot in part, as the manual has always said, and a program that reloads its rows after a failed restore could never take another. For checkpoints that case is `--force`.

**The cost** is two commits for each table, one after another. With two servers on six cores of a busy machine, in three runs each, 1 MiB took 24 to 28 ms in place of 13 to 18, and 26 such tables 442 to 486 ms in place of 29 to 40.
One commit for all would need the job protocol to take that call in batches, and 0.8.0 left the protocol alone.

## A write trusts no length

Nothing but the header tells of every restore that shortens a table, so each write reads it, mostly from the cache. Reads keep the count of reopenings, which is now a handle's only rule for doubting its length.

| choice | why |
|---|---|
| Before the write, and not after it. | Afterwards, an append could take the row, overwrite it and raise the length before the check. And a refused write has now written nothing. A restore that shortens the table after the check is concurrent with the write, and may undo it. |
| In compiled code. | The first version called `len`, and a finalizer's write was then dropped, since Python had emptied the package's modules. |
| `ff_region_first_block_term` is deleted. | A node isn't told when a block is damaged, so no number could vouch for one. It could have stayed and always given 0, but only 0.7.0 had it, and only the Python package is known to have called it. |

An add of one row, in the same three runs, in µs:

| | median before | after | p99 before | after |
|---|---|---|---|---|
| Alone | 39, 38, 38 | 39, 35, 38 | 196, 172, 210 | 213, 154, 131 |
| Beside a node that appends single rows as fast as it can | 48, 52, 41 | 51, 96, 43 | 265, 382, 455 | 868, 464, 633 |

That node's appends fell from 927 to 1,032 a second to 576 to 899, since each must now end the writer's cached copy. So the wait that 0.7.0 avoided is real, but only beside an appender.
