# Two programs on one mount held an exclusive lock

**Found by.** Independent testing of the mount.

**How it showed.** It happened once another node had written the lock file. `flock FILE command` didn't exclude either, when it had created the file.

**Cause.** The kernel keeps locks for each inode, and each version and each draft is one.

**Fix.** The mount keeps them for each file (src/mount/locks.h), for readers too. One draft for each name would have mended only the first case.

**Test.** tests/python/test_mount_locks.py.

**Cost.** A reader's `close` is now a request to the mount, since it ends its process's `fcntl` locks.
