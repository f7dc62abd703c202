# `Lookahead` gave other batches, or raised on sound ones

**Found by.** Independent testing of the Python package.

**How it showed.** Over a buffer of sorted labels, `labels -= 1` gave 0, -1, -1, 0, 1, 0 for 0, 0, 0, 0, 1, 1. Reuse went unseen in a PyG graph within
a tuple, in arrays of objects and in ctypes. A `HeteroData` that was reused raised, and so did any Arrow column of `string_view`.

**Cause.** A buffer that was refilled with equal values looked untouched, so the waiting batches went on sharing it. Whatever could be called was
left alone. Copies were filled through properties, and Arrow's `take` lacks some types.

**Fix.** Each batch has a snapshot from when it was made, and the pass remembers at which places of its batches the iterator has ever written.
A part at such a place is given as it was made. Only functions, classes and models are left alone.

**Test.** `test_a_write_to_a_refilled_buffer_reaches_no_other_batch` and three more cases of `test_an_iterator_may_reuse_its_memory`, in
tests/python/test_lookahead.py, `test_a_loader_may_reuse_a_graph` and `test_a_loader_may_give_any_type_of_arrow`. All failed before the fix.

**Cost.** One more copy of each batch, unless `reuses_memory=False`.

A buffer that no refill changes, and a ring that a thread refills, have [their own entry](lookahead-over-a-ring-of-buffers.md).

Later testing also found that NumPy 2's strings were compared by their offsets. They now go by value: `test_a_loader_may_refill_long_strings`.
