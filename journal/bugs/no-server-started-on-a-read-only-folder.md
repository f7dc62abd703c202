# No server started on a read-only folder

**Found by.** Independent testing of the disks.

**How it showed.** A server whose file system had gone read-only served its files for as long as it ran. Once it had ended, the next failed with "can't lock", so the last copies were out of reach until they were copied elsewhere.

**Cause.** The lock that keeps a second process out was a write lock, which needs a file that is open for writing. All else that a server writes may already fail, as on a full disk.

**Fix.** On a read-only file system a server takes a read lock on the file that its predecessor left, and goes on only if that is the only lock. A folder in which it has never run is still refused. So are agents and controllers, which must write a socket or a mark, and have no data there that can't be replaced.

**Test.** tests/python/test_read_only_folder.py.

**Cost.** Such a server can't save, so it must be drained before a stop, as one whose disk fails while it runs.
