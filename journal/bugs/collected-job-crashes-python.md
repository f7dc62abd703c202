# A job that was collected with its regions crashed Python

**Found by.** Independent testing of the Python package.

**How it showed.** SIGSEGV at an ordinary exit, or when a cycle held both a job and a region.

**Cause.** Finalizers in a cycle ignored which handle owned which, so `ff_detach` freed a region before `ff_close` got it. `Lookahead` made such a
cycle itself, by keeping its `StopIteration`.

**Fix.** [`Owner`](finalizer-writes-to-another-region.md) orders the two by a reference that the collector can't break. `Lookahead` no longer keeps
the exception.

**Test.** `test_a_job_and_its_regions_may_be_collected_together`, in tests/python/test_lifetimes.py, with `MALLOC_PERTURB_` so that freed memory is
spoilt. It fails with the package of c4b46dc.

**Cost.** None.
