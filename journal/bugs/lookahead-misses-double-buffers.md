# `Lookahead` missed two buffers that took turns in one dict

**Found by.** Independent testing of the Python package.

**How it showed.** Batches 0 to 7 came as 2, 3, 4, 5, 6, 7, 6, 7, in one thread.

**Cause.** Before each `next` it walked the waiting batches anew. By then the dict held the newer buffer, so nothing watched the older.

**Fix.** It watches the parts that each batch had when it was made.

**Test.** `test_it_may_reuse_one_container_for_several_buffers`, in tests/python/test_lookahead.py, which fails without the fix.

**Cost.** None.
