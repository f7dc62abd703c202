# An embedding ignored other ways to set its weights

**Found by.** Independent testing of the Python package, as leads.

**How it showed.** With no error: a moving average that was kept by writing to `state_dict()`'s tensors changed nothing, `functional_call` ignored its `weight`,
`make_fx` kept the example's rows, and a step went to whichever table the module had by the backward pass.

**Cause.** The weights are a table, and no tensor of the module's.

**Fix.** A step goes to the table that was looked up. The other three raise. A module keeps the count of writes of each tensor that `state_dict` has given
out, and raises at its next use if one has risen and nothing was loaded since. Writing such a copy back would undo the training done since it was made.

**Test.** `test_a_change_to_a_state_dict_is_not_lost_in_silence`, `test_other_weights_are_not_ignored`, `test_a_trace_is_refused` and
`test_a_step_goes_to_the_table_that_was_looked_up`, in tests/python/test_torch_passes.py. They failed before the fix.

**Cost.** Three more checks in each lookup.

Independent testing of this fix found that it missed [writes that PyTorch doesn't count](state-dict-writes-that-are-not-counted.md), and [`AveragedModel`](averaged-model-skips-tables.md).
