# An append after a truncation by name added zeros

**Found by.** Independent testing of the mount.

**How it showed.** After `os.truncate(name, 0)`, an open appender wrote at the old end.

**Cause.** The truncation arrived on the version's inode, so the kernel kept the size of the draft's.

**Fix.** The draft decides where an append lands.

**Test.** `test_an_append_follows_a_truncation_by_name`, in tests/python/test_mount_writers.py. tests/python/test_mount_random.py has such orders too.

**Cost.** None.
