# A checkpoint could not replace an optimizer's lost state

**Found by.** Independent testing of operators' tools, with two of six servers killed.

**How it showed.** The model's `load_state_dict` brought the table back. The optimizer's gave `FF_DATA_LOST`, as did every later step.

**Cause.** States are set row by row, a lost block must be written whole, and agents refused plain writes to a state, since a debt could undo one.

**Fix.** No step is taken on a lost state, so nothing is owed to it. Agents let a write through in a shard that has lost the state's blocks. A load that meets a lost block writes all those from the checkpoint, and begins again.
To take the other rows' states for zeros at the server would have been shorter, and would have hidden their loss.

**Test.** `test_a_checkpoint_replaces_a_lost_state`.

**Cost.** Finding the lost blocks takes about two reads for each.
