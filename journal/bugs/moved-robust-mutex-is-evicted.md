# Under `run`, a robust mutex that had been moved was evicted

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** After `realloc` or `mremap` of its table, a thread ended holding it, and the next lock waited for ever.

**Cause.** Only `pthread_mutex_init` kept the page local, and the copy had another page.

**Fix.** The evictor looks for held mutexes under `run` too, [as in a mapping](priority-mutex-aborts.md), and with the same gaps. That covers any way to copy one.

**Test.** The case `grown_robust_mutex` of tests/python/test_same_result.py. It failed before the fix.

**Cost.** About 0.5 µs for each evicted page, as measured for mappings.
