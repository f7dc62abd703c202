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
Now a handle checks its length again after a write unless the leases on the header's shard have held since it last did, which is the rule by which a cached header would be good. A header that is damaged in both copies ends no lease, so that case remains.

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
A restore that was killed left rows of two moments in 18 of 33 tries, and `--every` then made those the latest checkpoint. Now `.restoring` holds checkpoints off. Looking for it before and after a snapshot would miss a restore that fails and is repeated in between,
so it is renamed to `.restored`, whose id must not change. `job.restore` knows no folder. A mark for each table would cover it, but needs commits in every restore, which a grantee can't make, so that is open.
