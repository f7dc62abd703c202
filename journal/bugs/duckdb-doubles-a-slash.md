# DuckDB's `OVERWRITE` kept old rows if its folder ended with a slash

**Found by.** Independent testing of fsspec, as a lead.

**How it showed.** `COPY` with `PARTITION_BY` and `OVERWRITE` to `sales/` succeeded, and left the folder's old files. `PER_THREAD_OUTPUT`, `EXPORT` and `IMPORT` raised for such a folder.

**Cause.** DuckDB adds a slash of its own, and no region's name has two together. So the [refusal of `OVERWRITE`](duckdb-overwrite-keeps-old-files.md) didn't recognise the name.

**Fix.** In DuckDB's calls, slashes that stand together count as one. Other callers are left alone, since they compare listed names with their own spelling.

**Test.** `test_duckdbs_partitioned_overwrite_of_a_folder_is_refused` and `test_duckdb_takes_a_folder_that_ends_with_a_slash`, which failed before the fix.

**Cost.** None.
