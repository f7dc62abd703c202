# An unfinished DuckDB query read a new version by the old footer

**Found by.** Independent testing of fsspec.

**How it showed.** Across `invalidate_cache()`, it gave half of the new file's rows.

**Cause.** A query reads each footer when it is bound, and opens the file again for its rows.

**Fix.** A trace of DuckDB 1.5 shows that an unfinished query always keeps open some file whose footer it has read, if not the replaced one. A read by URL is refused while such a file from before the old footer's last reading is open, unless one from between that and the new footer's is too. Refusing every query meanwhile would fail for good on a connection that keeps a result, and a version in the URL would change the column `filename`.

**Test.** `test_an_unfinished_query_applies_no_old_footer_to_a_new_version`, in tests/python/test_fsspec_versions.py.

**Cost.** A little bookkeeping for each footer. While an old query is unfinished, a new one that streams its rows can be refused too.

**Missed at first.** If a query of the new version was unfinished too, on another cursor, the old one went on, since the two make the same calls. Now a file is read in that state only within the Python call that has made a query since the old footer's last reading. The rule also refused `cat_file` and other readers by URL, and now holds only for DuckDB: see `test_an_unfinished_query_holds_up_no_other_reader_of_the_new_version`.

**Left.** DuckDB's own threads serve all queries, and their calls carry only a URL. If one Python thread fetches more of an old result at the moment that another is making a new query, such a thread's read passes for the new one's, as the expected failure of `test_nor_while_another_thread_is_making_a_new_query` shows. So the manual still asks to drop unfinished queries. For the same reason a replacement can't be followed without `invalidate_cache()`, as release 0.2.2 did: a new query and an old one would make the same calls.
