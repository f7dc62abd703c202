# Cancelling a thread in `syscall` aborted

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** "terminate called without an active exception".

**Cause.** The replacement is `noexcept`, as the header demands, and called functions that may throw, so unwinding ended there. `ioctl` was the same.

**Fix.** Both now call only functions that are `noexcept` and not inlined, so they have no table for exceptions, and unwinding passes through as it
does for C.

**Test.** The case `cancelled_in_call` of tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** None.
