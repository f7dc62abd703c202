# Growing a locked mapping hung

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** `mlock` and then `mremap` with `MREMAP_MAYMOVE` never returned, under `run` and in a mapping, and the pager spun.

**Cause.** Linux faults in the new pages of a locked mapping after the move and before its report, and refuses every fill in between.

**Fix.** For a fault while a change is under way, the pager asks `/proc` whether the thread is in `mremap`. If so it stops watching the new pages, which can only be zeros, and watches them again
before it reads any report, so that the caller finds one mapping (src/mapping/growth.cpp).

**Test.** The case `locked_growth` of both programs, in tests/python/test_same_result.py. It hung before the fix.

**Cost.** One more `ioctl` for a fault on the first byte of a page.

**Left.** Linux may not let the pager read the thread's system call, as in a process that has made itself undumpable, unless the pager has `CAP_SYS_PTRACE`. Nothing else tells that fault from one that
must wait, so after 10 s with no report the program ends with the cause: `test_growth_that_the_pager_may_not_follow_ends_the_program`.
