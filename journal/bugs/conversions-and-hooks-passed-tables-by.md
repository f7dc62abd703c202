# A model's conversion, and DDP's communication hooks, passed its tables by

**Found by.** Independent testing of training, as leads that were then reproduced.

**How it showed.** After `model.double()` a table's lookups and steps were still float32. Under a hook that sums, or averages nothing, the table still took the ranks' mean.

**Cause.** Both reached only the module's switch.

**Fix.** A table is shared, so no module can convert it. The module notes the dtype that it was given, and a lookup raises while that isn't its table's. To raise in the conversion would leave a model half converted.
A hook takes dense buckets, so it can't be run on rows, and the forward pass raises. PyTorch's hooks that only compress the mean are let through, since the exact mean is what they stand for.

**Test.** `test_a_conversion_that_a_table_cannot_follow_is_refused_until_it_is_undone`, and `refuse_a_hook_that_may_give_no_mean` in `test_ranks`.

**Cost.** A hook of one's own is refused even if it gives the mean.

**Caused by the fix.** Independent testing found that a collection of two dtypes could never be converted back, and that PyTorch's compressing wrappers were refused. Such a collection now gives results in its tables' common dtype, and a wrapper counts as the hook in it.
