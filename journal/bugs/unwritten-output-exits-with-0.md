# Commands exited with 0 when their output was lost

**Found by.** Independent testing of the operators' tools.

**How it showed.** On a full disk, `tenant add` lost the only copy of a credential and reported success.

**Cause.** Nothing flushed and checked standard output.

**Fix.** The one place that runs every command does, and says that the command itself ran.

**Test.** `test_output_that_is_lost_is_a_failure`, in tests/python/test_commands.py. It fails with the command of c4b46dc.

**Cost.** None.
