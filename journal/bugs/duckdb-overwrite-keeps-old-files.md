# DuckDB's `OVERWRITE` through fsspec kept old rows

**Found by.** Independent testing of fsspec.

**How it showed.** After 2 rows were copied over a folder, it had 15,906. fsspec's memory filesystem does the same.

**Cause.** DuckDB 1.5 joins each whole name from `ls` to the folder again, finds no such file, and removes nothing.

**Fix.** `isfile` raises for such a URL, and says to remove the folder first. Answering for the file that was meant would delete it on a guess.

**Test.** `test_duckdbs_overwrite_of_a_folder_never_keeps_old_rows`, in tests/python/test_fsspec_closing.py.

**Cost.** That `COPY` fails on a folder that has files.
