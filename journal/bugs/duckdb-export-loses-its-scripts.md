# DuckDB's export through fsspec had no schema

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** `EXPORT DATABASE` succeeded, and stored neither schema.sql nor load.sql.

**Cause.** DuckDB drops both unclosed, and a finalizer discards a file.

**Fix.** Dropping finishes those two, as it does DuckDB's compressed files.

**Test.** `test_duckdbs_export_has_its_scripts`, in tests/python/test_fsspec_closing.py.

**Cost.** In a program that has imported DuckDB, any file of those names that is opened by URL outside a `with` block is stored when it is dropped.
