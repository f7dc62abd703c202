# A restore that could not succeed parted rows from their states

**Found by.** Independent testing of the core under random faults.

**How it showed.** Two servers started without their disks, and a restore failed half-way, since its snapshot was in the same shards. When the disks came back, thousands of rows were as trained, with the snapshot's states.

**Cause.** A restore writes a state's lost and damaged blocks whole, and only then sets the rows. A row that comes back in between no longer fits its state.

**Fix.** The planner reads each extent of the snapshot first, so such a restore is refused before it writes. One whose snapshot is whole, and that fails for another reason, can still leave such rows until it is repeated.
No order of the two writes avoids that, since either half may come back. It would take a mark at the servers that keeps a block lost.

**Test.** `test_a_restore_from_a_snapshot_that_is_lost_in_part_says_so_and_can_be_repeated` checks the refusal.

**Cost.** One small read for each 128 KiB of a snapshot.
