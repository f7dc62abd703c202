# A kept `state_dict` that had been read refused a checkpoint's load

These checks have been deleted, and their refusals with them: [a state is now a view](../states-are-views.md).

**Found by.** Independent testing of the fix for states that undid training.

**How it showed.** `torch.distributed.checkpoint.load` raised after the state's norm had been logged and its table had changed. It did so even after a mere `save` and another process's step.

**Cause.** Any use of outdated rows refused every write, whatever its source. `save` asks `is_pinned`, which counted as a use. Uses were checked before a backward pass, but not before `step` or `load_state_dict`, so current rows passed for outdated ones.

**Fix.** A checkpoint's load and `zero_` owe nothing to the state, so they are always taken. `is_pinned` is no use, and `step` and `load_state_dict` check the uses first.

**Test.** `test_a_checkpoint_is_loaded_whatever_was_computed_before` and `test_a_state_that_was_only_looked_at_can_be_overwritten`, which failed before the fix.

**Left.** A plain tensor doesn't tell what it was computed from, so `copy_` of unrelated values is still refused after a use of outdated rows. That case of the second test is expected to fail. The check stays, since without it training is silently undone.

**Cost.** A checkpoint's load into a marked state reads the table once more.

**What was undone.** For a while a state took any write once it equalled its table, on the guess that no training was then left to undo. Independent testing showed that a tensor computed from old rows outlives that moment:
`new = w * 0.5; w.zero_(); w.add_(new)` gave 5 where PyTorch gives 3. Now only a checkpoint's load clears the mark, and a write through one state first checks what was computed from the others (`test_nor_once_the_state_has_come_to_equal_its_table`).
So writes after `zero_` or `load_state_dict` are refused again, which is better than a wrong answer.
