# DuckDB's compressed `COPY` through fsspec was lost, or published though it had failed

**Found by.** Independent testing of fsspec.

**How it showed.** Past the quota or in an outage, `COPY` to a `.csv.gz` succeeded and stored nothing. One whose query failed left its rows so far.

**Cause.** DuckDB 1.5 drops the file under its compressor without closing it. So the finalizer published, after DuckDB had looked for a failed file to remove, and nobody got its error.

**Fix.** A file that DuckDB has opened, as the native call stack shows, is published by the write that ends its gzip or Zstandard stream, and that write can raise. Until then DuckDB finds the file, and its removal discards it. No finalizer publishes any more.

Taking room at each write was tried first. It reported the quota, but no outage.

**Test.** `test_duckdbs_compressed_copy_is_stored_or_raises`, `test_duckdbs_compressed_copy_raises_if_its_publication_fails` and `test_duckdbs_copy_leaves_nothing_if_its_query_fails`, in tests/python/test_fsspec_closing.py.

**Cost.** A gzip stream is inflated once as it is written.
