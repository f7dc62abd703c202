# A row's copy was not taken for an ndarray

The subclass has since been [deleted](write-that-ignores-the-flag-is-lost.md).

**Found by.** Independent testing of [RowCopy](write-that-ignores-the-flag-is-lost.md), which caused it. It compared about 2,300 expressions on a table and on an array.

**How it showed.** `table[:] * np.matrix(...)` multiplied element by element. A `DataLoader` with `batch_size=None` gave slices as arrays, and no longer as tensors.

**Cause.** Python asks the right operand first only if its class derives from the left's. PyTorch knows an array by its class's module and name.

**Fix.** Operators act on the plain array, and the class has NumPy's module and name. Such a class can't be pickled, so a masked array is told to use the base class.
About 22,000 expressions over eight dtypes then agreed with an array's, under NumPy 1.24 and 2.5.

**Test.** `test_another_kind_of_array_decides_what_an_operator_does_with_read_only_rows`, `test_read_only_rows_can_be_masked_and_pickled` and `test_a_loader_that_makes_no_batches_converts_rows_as_it_does_arrays`.

**Cost.** None.
