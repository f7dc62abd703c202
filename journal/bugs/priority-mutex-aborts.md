# A wait for a priority-inheritance mutex aborted

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** "The futex facility returned an unexpected error code", when a signal restarted the wait after the page had been evicted.

**Cause.** For `FUTEX_LOCK_PI` and `FUTEX_WAKE_OP` the kernel doesn't wait for a missing page.

**Fix.** `pthread_mutex_init` keeps such a mutex's page local, as for a robust one. So does `syscall`, for the word of each such operation.

**Test.** The cases `priority_mutex`, `futex_operations` of tests/python/test_same_result.py. They failed with the programs of c4b46dc.

**Cost.** Those pages stay local.

**In a mapping.** A mapping replaces no function, so its evictor looks through each page that it has just taken for such a mutex that a live thread holds
(src/mapping/held_mutex.h). It moves that page straight back, and the page stays for good. The cases `robust_mutex` and `priority_mutex` of `mapping_program`
show it, and fail without. The look costs about 0.5 µs for each evicted page.

Before Linux 6.8 it looks once it has protected the page, and leaves it where it is: `test_a_mappings_robust_mutex_works_on_old_kernels` failed without that.

**Left.** The page is away or protected for a few microseconds, once, and the owner may die just then. A look before the take would leave as long a gap after it, and could
fault. The look also misses a mutex that spans two pages: `spanning_mutex` is an expected failure.
