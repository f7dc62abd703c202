# DuckDB's `COPY` with `FILE_SIZE_BYTES` failed through fsspec

**Found by.** Independent testing of fsspec.

**How it showed.** It raised "there is no region 'out/data_0.csv'".

**Cause.** DuckDB asks by name for the size of the file that it is writing, and `size` knew only published files.

**Fix.** DuckDB, and no other caller, gets the size of its unfinished file.

**Test.** `test_duckdb_learns_the_size_of_a_file_that_it_is_writing`, in tests/python/test_fsspec_closing.py.

**Cost.** None.
