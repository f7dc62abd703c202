# Tracing leaked a descriptor for each job

**Found by.** Independent testing of the client library.

**How it showed.** Under `ulimit -n 128`, the 119th attach failed.

**Cause.** Each trace's name was locked through a descriptor of its own until the process ended, so that workers would keep each other's traces.

**Fix.** Number n is now a lock on byte n of the first trace, so one descriptor holds all of a process's numbers.

**Test.** `JobsThatHaveGoneKeepTheirNamesWithOneDescriptor` in tests/client/trace_test.cpp. It fails with the library of dae699d.

**Cost.** None.
