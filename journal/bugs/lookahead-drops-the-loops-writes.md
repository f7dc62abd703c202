# The first fix for reused batches lost the program's own writes

**Found by.** Independent testing of the fixes to the clients, before they were released.

**How it showed.** A loop that wrote scores into its batches lost 900 of 1,000 in a shared array, and all in a tensor of NaNs. Sparse CSR and nested
tensors raised at the first batch.

**Cause.** [That fix](lookahead-over-reused-memory.md) blamed the iterator for any change while a batch waited, and then gave copies of everything.
`torch.equal` calls a NaN changed, and has no kernel for those layouts.

**Fix.** Snapshots now span only the iterator's `next`, and replace only the parts that changed in it. NaNs compare as equal. Other layouts are judged
by PyTorch's count of writes.

**Test.** `test_the_programs_own_writes_to_its_batches_last` in tests/python/test_lookahead.py, and `test_any_tensor_that_is_left_alone_is_given_itself`
in test_torch_passes.py. They fail with the first fix.

**Cost.** Each batch is copied and compared `depth` times, not once. Memory that another thread refills outside `next` is not seen.
