# Writers that failed replaced a whole file with a part

**Found by.** Independent testing of fsspec.

**How it showed.** pandas' `to_csv`, a `ParquetWriter`'s block and an `ExitStack` over a `TextIOWrapper` each did so after an exception.

**Cause.** `close` asked only its direct caller whether it was leaving a failed block, so any `__exit__` in Python hid that.

**Fix.** It asks every caller. A file that was opened after the exception, such as a report of it, is still published.

**Test.** `test_a_writer_whose_block_raises_replaces_nothing`, in tests/python/test_fsspec_closing.py.

**Cost.** A context manager that closes its file after an exception can't keep the part that it has written.
