# Queries side by side got one version's size and another's rows

**Found by.** Independent testing of the fixes to the clients, before they were released.

**How it showed.** With three queries at once beside replacements, 8 of 215 answers had the old count and the new values. At c4b46dc it was 52 of 220.

**Cause.** With two versions open, `size` guessed by the asking thread, but DuckDB's threads read files that others opened.

**Fix.** While two versions are open by URL, only a thread that opened all of them gets an answer or another file. Others get `ESTALE`. One thread that
alternates between two unfinished queries needed [another rule](duckdb-reads-two-versions.md). The reproduction then gave no wrong
answer in 187.

**Test.** `test_no_other_thread_is_left_to_guess_between_versions`, in tests/python/test_fsspec_versions.py. The reproduction was seen to fail
without the fix.

**Cost.** In that script, which replaces the file without pause, 310 of 497 queries fail. An unfinished result on an old version can fail new queries,
and opening the URL, until it is closed. The same testing reported that too. It stays, since such an `open` can't be told from DuckDB's, and the
message names the ways out.
