# A loaded optimizer gave one table's state to another

**Found by.** Independent testing of keyed tables.

**How it showed.** A collection's tables learnt in turns, by `frozen`. A state that was saved in one turn and loaded in another went to the wrong table.

**Cause.** It listed only the tables that were learning, without their places.

**Fix.** A frozen table keeps the state that this optimizer had for it. Unless all tables have one, the list becomes a dict by their places. A list that is too short is an earlier release's, and is taken as before.

A key that names the places would have been simpler, but torch.distributed.checkpoint refuses a checkpoint that lacks any key, so no earlier one would have loaded. Saving every state that a frozen table has at the servers was dropped too: a load would then undo the steps of whoever does train it.

**Test.** `test_tables_that_learn_in_turns_keep_their_own_states` and the four after it.

**Cost.** An earlier distributed checkpoint in which a frozen table comes before a learning one has other keys now. It raises, and loads after `dcp_to_torch_save`.

**Caused by the fix.** The first version kept a list, with gaps. Independent testing found that a distributed checkpoint needs a key for a gap, which a state that was saved after freezing lacked, and that a converted one loses its last gaps, and so passed for an earlier release's.
