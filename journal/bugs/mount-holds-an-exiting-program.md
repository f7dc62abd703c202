# A program that exits in an outage can't be killed

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** It exited with a written file open, and was still there 70 s after SIGKILL.

**Cause.** Its close waits, and the kernel drops signals to a process that is exiting.

**Fix.** None. Giving up would let it end with status 0 while other nodes read the old file. The end of the outage or unmounting frees it.

**Test.** The expected failure `test_a_program_that_waits_as_it_exits_can_be_killed`, in tests/python/test_mount_ended_writers.py.

**Cost.** None.
