# An append brought back a file that was removed elsewhere

**Found by.** Independent testing of the mount.

**How it showed.** After another node's rotation of a log, every old line was in both files.

**Cause.** An appender that found no version published its whole draft.

**Fix.** It publishes only what it has appended.

**Test.** `test_an_appender_brings_back_nothing_that_was_removed_elsewhere`, in tests/python/test_mount_appends.py.

**Cost.** None.
