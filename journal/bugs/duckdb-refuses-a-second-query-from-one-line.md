# DuckDB's second query from one line is refused once

**Found by.** Review of the code. [The fix for self-joins](duckdb-reads-two-versions.md) had changed four tests so that they avoided the refusal.

**How it shows.** A query is unfinished, its file is replaced, and the same call in the program starts another. That fails with "it was replaced while a query was reading it".
Running it again works.

**Why it is open.** A trace of DuckDB 1.5 shows `glob`, `unstrip_protocol`, `open` and `size` for a new query, while the old one's file is still open. The second scan of one query makes
the same calls, and to allow that gives wrong rows. Only the program's return from DuckDB tells them apart. None of these was built:

| option | why not |
|---|---|
| Allow the scan, and fail the older file's next read | A small CSV file has been read whole by then, which is how the self-join went wrong. |
| Remember the caller's frame | That keeps its variables, and so the old query, alive. Its address is reused, and a loop has only one. |
| See the return with `sys.setprofile` | It displaces a profiler, and runs for every read of the query. |

**Test.** `test_nor_one_from_the_same_line`, in tests/python/test_fsspec_versions.py, is the old case on DuckDB itself. It and the `start_query` cases of the three other tests are
expected failures.
