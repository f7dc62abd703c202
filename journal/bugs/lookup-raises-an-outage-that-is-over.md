# A lookup raised an outage that was over

**Found by.** Independent testing of the Python package.

**How it showed.** With `Lookahead`, a lookup gave `FF_UNAVAILABLE` while plain reads already worked.

**Cause.** The batch had been read early, during the outage, and its stored error was raised.

**Fix.** An early read that fails counts as not made, and the lookup reads.

**Test.** `test_a_failure_of_an_early_read_is_not_the_lookups`, in tests/python/test_staging.py. It fails with the package of c4b46dc.

**Cost.** During an outage, a lookup may wait out the early read's timeout and then its own.
