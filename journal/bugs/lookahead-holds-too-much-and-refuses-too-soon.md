# `Lookahead`'s watch for rings ran out of descriptors, and refused a loader with no thread

**Found by.** Independent testing of [that fix](lookahead-over-a-ring-of-buffers.md), before its release.

**How it showed.** With a stock `DataLoader` of 26 columns and `ids %= rows`, the process had 1,007 descriptors at batch 39, and failed. Writing to a view of a new 20 MB chunk in each step took 1 GiB more.
A generator that filled three buffers in turn raised if the program also wrote to them.

**Cause.** Written arrays were held by their own size, though a view keeps its base and a worker's tensor an open file. And any written memory that came again counted as a refill by a thread.

**Fix.** What is held counts by the memory that it keeps alive, and a shared tensor as 4 MiB at least. If memory comes again with other bytes than the program's step left, the array owns it, and the process has no other Python thread,
both writes are known: the program then gets copies. Weak references would hold nothing, but a loader that wraps its ring anew with `from_numpy` would go unseen.

The first version counted only threads, and testing then got a wrong batch in silence from a ring that a process refilled.

Testing then crashed Python with `queue.put(tensor)`: the queue's thread moves a tensor to shared memory and frees the old, while `Lookahead` was comparing it. The freed address also passed for a refill.
Whether a given tensor was written now goes by PyTorch's count of writes, and it is read only while the process has one thread. The count alone would not do: slices share it, so a write to one looked like a refill of another.
A ring of tensors that a thread refills through NumPy or from C is therefore seen only if a waiting batch changes.

**Test.** `test_lookahead_never_reads_a_tensor_that_a_thread_may_have` and the three after it, `test_a_refill_of_shared_memory_may_span_the_end_of_a_step`, `test_a_program_may_write_to_a_ring_that_no_thread_refills`, `test_a_written_view_counts_as_all_that_it_keeps_alive` and `test_lookahead_keeps_few_descriptors_of_a_workers_batches`.

**Cost.** One more copy of each array that the program writes. With any other thread, that generator still raises. A native thread that fills one of NumPy's own arrays across the end of a step goes unseen for that batch.
