# A process with a mapping outlived its last thread

**Found by.** Independent testing of the client library.

**How it showed.** After `pthread_exit` in `main` and the end of the last worker, the process stayed, and ignored `SIGTERM`.

**Cause.** The C library counted the mapping's threads.

**Fix.** Each starts through `start_uncounted`, and counts itself again as it ends. If that happens during `exit`, as when a handler unmaps, it counts
itself twice, or it would call `exit` again.

**Test.** The case `last_thread_ends` of tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** None.
