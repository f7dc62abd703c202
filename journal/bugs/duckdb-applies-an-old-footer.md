# An unfinished DuckDB query read a new version by the old footer

**Found by.** Independent testing of fsspec.

**How it showed.** Across `invalidate_cache()`, it gave half of the new file's rows.

**Cause.** A query reads each footer when it is bound, and opens the file again for its rows.

**Fix.** A trace of DuckDB 1.5 shows that an unfinished query always keeps open some file whose footer it has read, if not the replaced one. While a file is open whose query began before the old footer's last reading, and after the name was first listed,
DuckDB is refused every read of the new version that rests on a footer from another open file. That fails the old query whichever thread serves it, and new ones too until the old one is dropped.

**Tried.** Two earlier rules let the new query through, and each gave wrong rows.

| option | result |
|---|---|
| Allow reads once a query of the new version is unfinished too | The old one went on, since the two make the same calls. |
| Allow reads within the Python call that has made a new query, and on DuckDB's threads meanwhile | Those threads serve all queries, so the old one went on if another thread fetched it just then. So it did if one line of the program made both calls, as a pool's does. |
| Put the version in the URL | Not built. It is exact, and spares the new query, but silently changes the column `filename`. |
| Refuse the new query when it is made | Not built. `sql(...)` makes its query before the connection drops the last, so it would fail for good. The refusal comes at the first rows, by when that has gone. |

The second rule also dated a query by its open file's footer. `union_by_name` reads footers side by side, so the file that stays open may come after the replaced one. A query is now dated by its listing.

**Test.** In tests/python/test_fsspec_versions.py, `test_an_unfinished_query_applies_no_old_footer_to_a_new_version`, `test_an_unfinished_query_fails_while_another_thread_makes_a_new_one` and `test_an_unfinished_query_fails_on_the_pools_thread_that_has_made_a_new_one`.

**Cost.** A new query of a replaced Parquet file fails while an old one is unfinished on another cursor. The manual has always asked to drop those. A query of other files counts as old too, if it began between two readings of that name's old versions.
Other readers, and a connection's own next query, are not held up. A replacement can't be followed without `invalidate_cache()`, as release 0.2.2 did, since a new query and an old one make the same calls.
