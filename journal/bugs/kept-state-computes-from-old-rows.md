# A kept `state_dict` undid training with values that were computed from it

This fix has been deleted, and what it left open has ended: [a state is now a view](../states-are-views.md).

**Found by.** Independent testing of the clients.

**How it showed.** After a step, `w.copy_(w.clamp(-9, 9))` put the old rows back, and `w[3] += w[1]` added the old row 1.

**Cause.** A write checked only its own rows, and an overwriting one took any source.

**Fix.** A state notes the rows that any operator computes from. Its next write, or the table's next backward pass in this process, compares those with the table. If they differ, every write raises.
The first version compared only at the write, and so refused to overwrite a state whose norm had been logged before the training. Plain copies, comparisons and `zeros_like` and its kin don't count.

| option | why not |
|---|---|
| Compare at each read | It is exact, but every operator on a saved checkpoint would read the table, and wait out its outages. |
| Mark the results | All that is made of a state would be of a foreign type. |

**Test.** `test_nothing_that_is_computed_from_its_old_rows_is_stored` failed before the fix. `test_its_old_rows_can_still_be_overwritten` guards the other side.

**Left.** What is computed from a clone or an array can't be seen, and a clone is also the way to go back on purpose. That case of the test is expected to fail.

**Cost.** A write is refused too if the computing has nothing to do with what is written, or came before a change that no backward pass of this process announced. A new `state_dict()` takes it. The pass after a use reads the used rows once.
