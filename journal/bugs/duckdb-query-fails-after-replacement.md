# `size` forgot an open file once a second one had closed

**Found by.** Independent testing of the Python package.

**How it showed.** A running DuckDB query failed with "bytes outside file" after `put --seal`, if anything else had opened and closed that name.

**Cause.** Only the last opened file of a name was remembered.

**Fix.** The filesystem knows all of its open files. `size` takes the one that the asking thread opened last, or else the newest.

**Test.** `test_size_is_that_of_the_open_version`, in tests/python/test_fsspec_versions.py. It fails with the package of c4b46dc.

**Cost.** `size` walks the open files.
