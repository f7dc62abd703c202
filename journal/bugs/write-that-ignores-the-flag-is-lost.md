# A write that ignores the read-only flag changes only a copy

**Found by.** Independent testing of tables.

**How it showed.** `np.add.at(table[3], ids, 1)` raises nothing and leaves the table as it was. So does a change in place after `torch.as_tensor`, `from_numpy` or `from_dlpack`.

**Cause.** A row is a copy that only its flag protects, and those four ignore the flag of any ndarray.

**Fix.** None. A subclass could refuse the first and the last, but PyTorch takes the other two arrays in C with no hook, and only warns. It would also refuse programs that only read through DLPack, and put a Python call into all arithmetic on a row. Read-only pages would end the process in place of raising. Neither was built.

**Test.** `test_a_write_that_ignores_the_flag_is_stored_or_refused` is expected to fail.

**Cost.** None.
