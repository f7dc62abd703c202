# `Lookahead` missed reuse in deques, slots and Arrow arrays

**Found by.** Independent testing of the fixes to the clients, before they were released.

**How it showed.** Batches 0 to 4 came as 2, 3, 4, 4, 4.

**Cause.** [Its snapshots](lookahead-over-reused-memory.md) found nothing within those types.

**Fix.** They take deques as sequences, read slots through their descriptors, and copy Arrow's arrays and tables with `take`. Memory within any other
compiled type is still not seen.

**Test.** Two more cases of `test_an_iterator_may_reuse_its_memory`, and `test_a_loader_may_reuse_memory_that_arrow_wraps`. The reproduction was
seen to fail without the fix, and these were not run without it.

**Cost.** Arrow batches are copied while they wait.
