# An unfinished DuckDB query read a new version by the old footer

**Found by.** Independent testing of fsspec.

**How it showed.** Across `invalidate_cache()`, it gave half of the new file's rows.

**Cause.** A query reads each footer when it is bound, and opens the file again for its rows.

**Fix.** A trace of DuckDB 1.5 shows that an unfinished query always keeps open some file whose footer it has read, if not the replaced one. A read by URL is refused while such a file from before the old footer's last reading is open, unless one from between that and the new footer's is too. Refusing every query meanwhile would fail for good on a connection that keeps a result, and a version in the URL would change the column `filename`.

**Test.** `test_an_unfinished_query_applies_no_old_footer_to_a_new_version`, in tests/python/test_fsspec_versions.py.

**Cost.** A little bookkeeping for each footer.

**Left.** If a query of the new version is unfinished too, on another cursor, the two make the same calls, and the old one goes on. Those cases of the test are expected to fail.
