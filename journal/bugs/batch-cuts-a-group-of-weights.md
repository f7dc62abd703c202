# Large weighted draws were wrong, or crashed

**Found by.** Independent testing of graphs.

**How it showed.** On a graph in far memory, about one draw in 20,000 differed from the same arrays' in local memory. With a small `p`, a walk from 20,000 starts died of `SIGSEGV`.

**Cause.** A batch of reads ended at 2 MiB, even in the middle of a group of 32 weights. The kernels took each half for the whole group.

**Fix.** A batch ends only where a part of 256 values does, so a range comes in the same parts wherever it lies.

**Test.** `test_weighted_draws_that_fill_many_batches_are_those_of_local_arrays`.

**Cost.** None.
