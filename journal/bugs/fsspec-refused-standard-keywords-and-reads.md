# fsspec's standard keywords, and reads of a "w+b" file, failed

**Found by.** Trying other systems' public bug reports.

**How it showed.** Zarr 3 could open no URL, and h5py failed when it first read a chunk back.

**Cause.** Every keyword went to `Job`, and a new file had no `readinto`.

**Fix.** The base class's keywords are taken, and a file that was opened with "+" reads from its local spool.

**Test.** The last two of tests/python/test_fsspec_contracts.py.

**Cost.** None.
