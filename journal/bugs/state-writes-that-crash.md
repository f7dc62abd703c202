# Two kinds of write to a state's tensor ended the process

**Found by.** Independent testing of training.

**How it showed.** `batch_norm` with a state's rows as its running statistics gave `SIGSEGV`, and so did `untyped_storage().fill_(0)`.

**Cause.** A state's memory is read-only except within a write that an operator's schema declares. The schemas of batch and instance norms don't declare theirs, and a storage passes through no operator of ours.

**Fix.** Running statistics count as written unless the operator only reads them, so they reach the table. The storage that a state gives out refuses writable pointers, so a write to it raises.

**Test.** In tests/python/test_torch_state.py: `test_running_statistics_are_stored`, seven more cases of `test_other_writes_are_refused`, and `test_a_write_to_raw_storage_is_stored_or_refused`, which was an expected failure.

**Cost.** None. A write through a bare pointer, as `torch.from_numpy` of a read-only array makes, still ends the process.
