# A Range header multiplied the metrics in memory

**Found by.** Independent testing of the control plane.

**How it showed.** A request of 8 KB with 2,600 ranges turned 28 KB of `/metrics` into 74 MB.

**Cause.** cpp-httplib serves ranges of any reply, and builds them all in memory.

**Fix.** The new server (admin-port-takes-unbounded-headers.md) ignores `Range`. It makes pages on one thread, and keeps 16 at most: a new one
displaces the slowest reader's, or is refused if all are still being made.

**Test.** `RangesAreIgnored` and `SlowPagesHoldUpNoCall` in tests/control/admin_limits_test.cpp. Both fail with the old server.

**Cost.** Over 16 scrapes at once can get 503.
