# A wait for a priority-inheritance mutex aborted

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** "The futex facility returned an unexpected error code", when a signal restarted the wait after the page had been evicted.

**Cause.** For `FUTEX_LOCK_PI` and `FUTEX_WAKE_OP` the kernel doesn't wait for a missing page.

**Fix.** `pthread_mutex_init` keeps such a mutex's page local, as for a robust one. So does `syscall`, for the word of each such operation.

**Test.** The cases `priority_mutex`, `futex_operations` of tests/python/test_same_result.py. They failed with the programs of c4b46dc.

**Cost.** Those pages stay local.

**Left.** A mapping replaces no function, so it can't know where its mutexes are. Their pages must be locked. `robust_mutex` is an expected failure.
