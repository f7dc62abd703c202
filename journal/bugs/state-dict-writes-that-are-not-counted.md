# A write to a `state_dict` through `.data` or NumPy was lost in silence

This fix has since been replaced by [states that store their writes](../copies-and-views.md).

**Found by.** Independent testing of [another fix](embedding-ignores-other-weights.md) to the Python package.

**How it showed.** After `model.state_dict()["weight"].data.copy_(rows)`, lookups gave the old rows and no error.

**Cause.** The tensor is a copy. The module watched PyTorch's count of its writes, which those routes don't raise.

**Fix.** The module also keeps a digest of each row of the copy. A lookup can be wrong only in its own rows, so it checks just those, and raises if one has changed.
The whole copy is checked when the program has dropped it, and by whatever reads the whole table: `state_dict`, a pickle, a deep copy or an average.

Later testing found that any `load_state_dict` made the module forget a change, even one that lacked the table. Now only a table that has been loaded does: `test_nor_if_something_else_is_loaded`.

**Test.** `test_nor_is_a_change_through_data`, which was an expected failure, and `test_nor_is_a_late_change_to_one_row`, in tests/python/test_torch_passes.py.
Both fail without the fix.

**Cost.** On a table of 128 MB, `state_dict` takes 160 ms for 90, and the first lookup after the copy is dropped takes 45 ms. The copy's memory or file lasts until then.
While the program keeps it, a lookup of 2,000 rows takes 0.52 ms for 0.36. The digests take 8 bytes a row.

**Left.** An uncounted write of the very bytes that the copy has, after the table has changed, leaves no trace. That takes a `state_dict` that is kept through training and
then reset through `.data`. `test_nor_is_a_write_of_the_bytes_that_the_copy_has` is the expected failure.

One fix was built (0fc78da) and undone. It kept the copy in a private mapping, and asked `/proc/self/pagemap` whether the pages of a lookup's rows were still the file's. That passed the test. But while a copy was kept,
as a best checkpoint often is, a lookup of 2,000 rows took 8.0 ms for 0.42, on a busy machine. And `mlock` of the copy passed for a write, so a sound program raised. Asking for a few rows only would be quick,
but would keep that false error and miss a write to one row. These would see it too, and were not built:

| option | why not |
|---|---|
| A subclass of `Tensor` that counts `.data` and gives read-only arrays | Every saver and loader would meet a foreign type, and a change by NumPy that is then loaded would fail. |
| The time of the copy's file | tmpfs doesn't note a write to a page that has been read. |
