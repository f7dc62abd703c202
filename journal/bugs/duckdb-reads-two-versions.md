# A DuckDB query read two versions of a file

**Found by.** Independent testing of the Python package.

**How it showed.** Beside `put --seal`, 7 of 20 queries over JSON failed or were wrong. One gave half of a version's rows.

**Cause.** A trace of DuckDB 1.5's calls shows `glob`, `unstrip_protocol`, `open` and `size`. Then each of its threads, the caller's too, opens the
same URL again and reads its own part at an offset. Such an `open` has the same arguments as any program's.

**Fix.** A file that is opened by URL after a listing, and then asked for its size, counts as a query's. While one is open, an `open` by URL that
finds another version fails with `ESTALE`, unless its thread has just listed the name, as a new query does. **That leaves one case open:** while two
queries read different versions through one filesystem, nothing says whose a further `open` is, and it gets the newer.

**Test.** `test_a_query_is_right_or_fails_when_its_file_is_replaced`, in tests/python/test_fsspec_versions.py, which fails with the package of
c4b46dc. `test_two_queries_each_keep_their_version` is the expected failure.

**Cost.** A query whose file is replaced before all its threads have opened it must be run again.

These were weighed against the trace, and not built:

| option | why not |
|---|---|
| Give every `open` the version that is already open | A program that opens a name would get stale bytes, for as long as queries overlap. |
| The same, only for the query's own threads | The calling thread opens again too, and can't be told from the program opening the name itself. |
| Put the version in the URL that the listing returns | It would be exact. But DuckDB shows that URL as `filename`, so queries that compare it would silently change. |
| Refuse every further `open` while two versions are being queried | One unfinished result would then fail every new query, which reads rightly today. |
