# A lock file that was removed elsewhere stayed on its holder's mount

**Found by.** Independent testing of the mount.

**How it showed.** It was listed there, and `O_EXCL` gave `EEXIST`, for as long as its creator kept it open.

**Cause.** Any newly created draft counted as a file, though one from `O_EXCL` already has its version and publishes nothing.

**Fix.** Such a draft shows only through that version.

**Test.** `test_an_open_lock_file_that_is_removed_elsewhere_is_gone`, in tests/python/test_mount_writers.py.

**Cost.** None.
