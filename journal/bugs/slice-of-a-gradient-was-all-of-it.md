# Clearing some rows of a gradient cleared them all

**Found by.** Independent testing of the Python package.

**How it showed.** After `grad[:3] = 0`, no row learned.

**Cause.** The switch has one number, and PyTorch drops a slice that covers a whole tensor before any operator sees it.

**Fix.** Indexing is checked in `__torch_function__`, and refused unless it means all rows for any length.

**Test.** `test_a_slice_of_a_gradient_does_not_pass_for_all_of_it`.

**Cost.** None.
