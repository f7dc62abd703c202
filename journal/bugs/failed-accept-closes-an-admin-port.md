# One failed accept closed an admin port for good

**Found by.** An independent reading of what fairfetch assumes of its libraries and of Linux. Nothing was run then.

**How it showed.** With `accept` made to fail with ENOBUFS, the old server closed its port, and the process ran on.

**Cause.** cpp-httplib retries only three of accept's errors, and its result was ignored.

**Fix.** The new server logs the error, closes its stalest idle connection, and tries again after 10 ms.

**Test.** `AFailedAcceptLeavesThePortOpen` in tests/control/admin_limits_test.cpp, which makes the call fail by a seccomp filter. It fails with the
old server.

**Cost.** None.
