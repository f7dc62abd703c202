# A loaded optimizer gave one table's state to another

**Found by.** Independent testing of keyed tables.

**How it showed.** A collection's tables learnt in turns, by `frozen`. A state that was saved in one turn and loaded in another went to the wrong table.

**Cause.** It listed only the tables that were learning, without their places.

**Fix.** The list has an entry for each table, and a frozen one keeps the state that this optimizer had for it. A list that is shorter, and has no gap, is an earlier release's, and is taken as before.

A key that names the places would have been simpler, but torch.distributed.checkpoint refuses a checkpoint that lacks any key, so no earlier one would have loaded. Saving every state that a frozen table has at the servers was dropped too: a load would then undo the steps of whoever does train it.

**Test.** `test_tables_that_learn_in_turns_keep_their_own_states` and the two after it.

**Cost.** An earlier distributed checkpoint in which a frozen table comes before a learning one has other keys now. It raises, and loads after `dcp_to_torch_save`.
