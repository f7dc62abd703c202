# `Lookahead` took exponential time over linked objects

**Found by.** Independent testing of the fixes to the clients, before they were released.

**How it showed.** Three batches took 37 s with 9 objects that referred to each other. A NaN in a PyG batch also made a broken copy of it, which
[another fix](lookahead-drops-the-loops-writes.md) ended.

**Cause.** A snapshot remembered only the path to an object, so it walked every path.

**Fix.** One memo for each snapshot, and 16 levels at most.

**Test.** `test_objects_that_refer_to_each_other_are_visited_once`, in tests/python/test_lookahead.py. The reproduction was seen to fail without
the fix.

**Cost.** None.
