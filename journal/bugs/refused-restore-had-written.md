# A restore was refused after it had overwritten a table

**Found by.** A review of the design, and then independent testing.

**How it showed.** `job.restore` of a table and a missing name raised for the second once the first had changed. `fairfetch restore` wrote part of a checkpoint that had lost blocks, fell back to one with fewer tables, and reported success.

**Cause.** Python and the command each planned the missing tables, after the others were restored. Nothing looked at a snapshot before it was copied.

**Fix.** One planner serves all callers. It reads a byte of each of the snapshots' extents, makes missing tables hidden, and names them before the first write. If a loss still shows only half-way, the command fails for any table that the older checkpoint lacks.

**Test.** `test_a_refusal_changes_no_table`, `test_a_table_that_cannot_be_made_leaves_the_others_as_they_are`, `test_a_restore_from_a_snapshot_that_is_lost_in_part_says_so_and_can_be_repeated`.

**Cost.** [The design](../planning-restores.md) has the times.
