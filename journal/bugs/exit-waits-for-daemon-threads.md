# A program whose daemon threads kept closing regions never exited

**Found by.** Independent testing of [the wait for pyarrow's threads](pyarrow-hangs-at-exit.md), which caused it.

**How it showed.** With pyarrow imported and 32 daemon threads in `cat_file`, 3 of 3 runs were still there 30 s after the main thread had ended.

**Cause.** The wait for closes had no limit, and some thread was always in one.

**Fix.** A close that begins more than 0.5 s into the wait doesn't count.

**Test.** `test_but_not_for_threads_that_never_stop_closing`, in tests/python/test_fsspec.py.

**Cost.** Such a program ends up to 0.5 s and one close later.
