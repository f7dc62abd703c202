# A DuckDB query read two versions of a file

**Found by.** Independent testing of the Python package.

**How it showed.** Beside `put --seal`, 7 of 20 queries over JSON failed or were wrong. One gave half of a version's rows.

**Cause.** A trace of DuckDB 1.5's calls shows `glob`, `unstrip_protocol`, `open` and `size`. Then each of its threads, the caller's too, opens the
same URL again and reads its own part at an offset. Such an `open` has the same arguments as any program's.

**Fix.** A file that is opened by URL after a listing, and then asked for its size, counts as a query's. While one is open, an `open` by URL that
finds another version fails with `ESTALE`, unless the same line of the program has just listed the name, as a new query does. Only a call in DuckDB's
form, `open(URL, "rb")`, is held to that. When a newer query's file is asked for its size again, the older queries' files fail from then on.

That last rule came later. Two unfinished Parquet queries in one thread mixed their rows in 2 of 4 cases, and in 1 even once no `open` could get the wrong
version. The likely way is DuckDB's cache of file ranges, which goes by URL. DuckDB asks for the size before each read, so that is where it is stopped.

A query that named a CSV file twice listed it twice, and so passed for two: 9 of 40 self-joins were wrong. So a scan is also refused, once, if the same thread opened the
older version from the same instruction of the program. `test_a_query_that_names_a_file_twice_reads_one_version` shows that.

**Test.** `test_a_query_is_right_or_fails_when_its_file_is_replaced` and `test_two_unfinished_queries_are_each_right_or_fail`, in
tests/python/test_fsspec_versions.py. Each failed before its fix.

**Cost.** A query whose file is replaced before all its threads have opened it must be run again. So must an unfinished one on JSON or Parquet, once
another has begun on a newer version. On Parquet that other fails too. So does, once, a query that is started by the very call that started an unfinished one.

These were weighed against the trace, and not built:

| option | why not |
|---|---|
| Give every `open` the version that is already open | A program that opens a name would get stale bytes, for as long as queries overlap. |
| The same, only for the query's own threads | The calling thread opens again too, and can't be told from the program opening the name itself. |
| Put the version in the URL that the listing returns | It would be exact. But DuckDB shows that URL as `filename`, so queries that compare it would silently change. |
| Refuse a new query while an older one is open (built) | It is simpler. But a connection keeps its last result until it runs the next, so `sql(...).fetchone()` failed for good after a replacement in 6 of 12 kinds of query, against 1. |
