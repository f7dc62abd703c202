# A checkpoint or a snapshot had rows of two moments after a restore

**Found by.** A review of the design, and then independent testing.

**How it showed.** A restore was paused, a second one succeeded, and the first went on and was killed. Or a killed restore's last call landed during a later one. The next checkpoint was taken, and replaced the good one. `job.snapshot` never looked at the mark, and nothing read the `.restoring` of 0.7.0.

**Cause.** Every restore set the same mark, and any could clear it.

**Fix.** Each restore has a mark of its own, which it swaps in within its open call. A second one waits for a cut before it takes that over. Snapshots read the marks before and after their cut.

**Test.** `test_a_restore_writes_nothing_while_an_earlier_one_may_go_on`, `test_no_snapshot_is_taken_until_a_restore_that_stopped_has_been_repeated`, `test_the_mark_that_an_earlier_release_left_in_the_folder_holds_checkpoints_off`, `spec/restore_marks.pml`.

**Cost.** A snapshot makes one more call to a controller. After a restore's node has died, the next restore waits for its timeout, as a snapshot does.
