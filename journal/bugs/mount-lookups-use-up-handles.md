# A query over many files on the mount dropped rows

**Found by.** Independent testing of the mount.

**How it showed.** On 12,000 Parquet files DuckDB's sum was 75 in place of 120, with no error. A third of all `stat` calls gave `EDQUOT`, which it takes for a missing file.

**Cause.** Each lookup kept its version open for up to a second, with no bound, and a process may have 4,096 regions open.

**Fix.** Lookups keep 512 at most. An open whose version is no longer kept opens it again. If programs themselves have the rest open, a lookup asks for a listing, which takes no handle, and only the open fails.

**Test.** `test_files_are_found_while_the_mount_has_all_the_regions_open_that_it_may`, in tests/python/test_mount_faults.py.

**Cost.** At that limit, each lookup asks a controller.
