# A busy mount failed opens for writing with `ESTALE`

**Found by.** A stress test of the mount with 400 threads.

**How it showed.** Rewriting a file that nobody else used gave `ESTALE`.

**Cause.** A lookup keeps its draft for the open that follows, but only for a second or for 512 other lookups. The kernel tries an open just twice.

**Fix.** An open whose lookup's draft is gone makes it again.

**Test.** `test_they_can_all_open_their_files_to_write_at_once`, in tests/python/test_mount_crowds.py.

**Cost.** None.
