# No child could start while a write waited out an outage

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** A program whose thread was writing to the mount hung for good when it ran the command that restarts the controller.

**Cause.** The child's close of an inherited descriptor needed the draft's mutex, only to learn that it had changed nothing.

**Fix.** A draft's authors have a mutex of their own. Any request still waits while 32 others do, since each takes a thread.

**Test.** `test_a_child_starts_while_its_parents_write_waits`, and the expected failure `test_the_mount_attends_to_any_number_of_programs_that_wait`, in tests/python/test_mount_outages.py.

**Cost.** None.
