# DuckDB's failed compressed `COPY` through fsspec published its rows so far

**Found by.** Independent testing of fsspec.

**How it showed.** A `COPY` of a table on several threads raised, and left a valid gzip or Zstandard file with some of the rows or none. With `use_tmp_file false`, that replaced the version before.

**Cause.** The write that [ends the stream](duckdb-never-closes-a-compressed-file.md) publishes it. DuckDB removes a failed file first only in the plain kind of `COPY`. In the others, the compressor's destructor ends the stream.

**Fix.** A stream that ends with that destructor among its native callers is discarded. Every kind of `COPY` that succeeds was seen to close its compressor before.

**Test.** `test_duckdbs_failed_copy_on_several_threads_replaces_nothing` failed in its six compressed cases. `test_every_compressed_copy_that_succeeds_has_all_its_rows` guards the other side. A first try at showing the bug, with `range` in place of a table, got the plain kind.

**Left.** It needs the destructor's symbol, which conda-forge's DuckDB 1.5.1 exports. No other build has been tried. The calls on the filesystem are the same either way, so nothing else can tell.
So a build that shows no symbol at the stream's first write is refused there, and nothing is published: see `test_a_duckdb_without_symbols_is_refused_a_compressed_copy`.
The files that a `COPY` to a folder had finished before it failed stay, as DuckDB leaves them.

**Cost.** One more look at the stack for each compressed file.
