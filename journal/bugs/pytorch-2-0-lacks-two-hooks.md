# PyTorch 2.0 dropped a checkpoint's gradient, and refused bucket views

**Found by.** Independent testing of the Python package.

**How it showed.** The gradient of a lookup that a reentrant checkpoint only used was lost. With `gradient_as_bucket_view`, a second forward pass raised.

**Cause.** That release calls no hook that a node gets while it runs, and its DistributedDataParallel has no `_pre_forward`.

**Fix.** There the package wraps a custom node's `apply`, and the wrapper's `forward`, in their place.

**Test.** `test_a_lookup_that_a_checkpoint_only_uses_is_part_of_the_step` failed on PyTorch 2.0. CI has only a later release, so both were checked in a separate environment.

**Cost.** None.
