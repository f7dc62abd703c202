# DuckDB's `read_parquet` method with `union_by_name` can hang

**Found by.** Independent testing of fsspec.

**How it showed.** `read_parquet(urls, union_by_name=True).sum("a")` never returned. Later testing found that `len` of a relation over JSON files, and a failing `COPY` to JSON, also hang with two threads, on fsspec's memory filesystem too.

**Cause.** That method holds the GIL while it waits for DuckDB's threads, which need the GIL to call any Python filesystem. fsspec's own memory filesystem hangs in the same place.

**Fix.** None is possible here, since those threads wait before any of this package's code runs. The same query in SQL, or on the mount, doesn't hang.

**Test.** `test_duckdbs_method_unites_files_by_name` is expected to fail.

**Cost.** None.
