# A restore through the node left a state damaged, or apart from its row

**Found by.** Independent testing of the operator's commands, and a comparison of the documents.

**How it showed.** A state's block that was damaged in both copies stopped every restore of a keyed table, or of one with two states. And a trainer's step between the writes of two states stayed in the first, though it was gone from the row.

**Cause.** An agent takes a program's write to a state only in a lost shard. One step can set only one state.

**Fix.** The servers first give zeros to each state's lost and damaged blocks. After the last state, the node reads the earlier ones again, and repeats the rows that have changed.

**Test.** `test_a_state_that_is_damaged_in_both_copies_comes_back`, `test_no_step_stays_in_one_of_two_states_and_is_gone_from_its_row`.

**Cost.** A table with several states has all but one read once more. Not measured.
