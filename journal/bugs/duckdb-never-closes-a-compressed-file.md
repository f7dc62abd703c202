# DuckDB's compressed `COPY` through fsspec was lost past the quota

**Found by.** Independent testing of fsspec.

**How it showed.** `COPY` to a `.csv.gz` succeeded and stored nothing.

**Cause.** DuckDB 1.5 drops the file under its compressor without closing it, so the finalizer published, and nobody got its error.

**Fix.** A file that is opened by URL, outside a block, and whose first write is the start of DuckDB's gzip or zstd stream takes its room at each write. It alone is still published by its finalizer.

**Test.** `test_duckdbs_compressed_copy_is_stored_or_raises`, in tests/python/test_fsspec_closing.py.

**Cost.** A commit for each of those writes.

**Left.** An outage at that moment is only printed. A compressed `COPY` that fails by itself makes the same calls as one that succeeds, and leaves its part, as on a local disk.
