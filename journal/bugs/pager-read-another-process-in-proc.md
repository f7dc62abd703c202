# Under `run`, the pager took a descendant's ids for those of its own /proc

**Found by.** Review of [the fix for withdrawn faults](fault-passes-for-a-drop.md), which left it as a race known only from reasoning.

**How it showed.** Looking for the same mistake gave a case that needs no race. In a descendant with its own PID namespace, a direct fork's child got the old bytes of pages that were marked `MADV_WIPEONFORK`.

**Cause.** The pager looked up the evictor's own thread id in /proc, where that is another process or none. It did so to count threads, to find wiped areas, and to read pointers for prefetching.

**Fix.** A process's first message carries a pidfd, whose `fdinfo` gives its id in the pager's /proc. The thread is found there by `NSpid`.

**Test.** `test_a_direct_fork_is_followed_in_another_pid_namespace`. The race itself has no test there, since its tracer can't see the pager from another namespace.

**Cost.** One more descriptor while a process joins, and two reads of /proc. Not measured.
