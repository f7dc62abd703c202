# Checkpoints stopped for good, or seemed newer than they were

**Found by.** Independent testing of checkpoints and restores.

**How it showed.** A command that was stopped before it had pruned left no room for any later one. With `--every 6` the latest was over 7 s old, though none took over 2 s. The metric gave the age of a checkpoint that had lost a table.

**Cause.** Only unfinished checkpoints were deleted for room. The next one's start went by the last one's duration. The metric went by the mark alone.

**Fix.** Without room, the command first prunes to `--keep`. It begins one every half interval. The metric counts the tables, and passes over lost blocks.

**Test.** `test_the_room_that_a_killed_command_has_left_taken_stops_no_checkpoint`, `test_two_begin_in_each_interval`, `test_the_metric_passes_over_one_that_has_lost_a_table`, `spec/checkpoints.pml`.

**Cost.** `--every` takes up to twice as many checkpoints.
