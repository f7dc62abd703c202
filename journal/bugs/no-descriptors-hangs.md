# A program that allowed itself no descriptors hung

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** With `RLIMIT_NOFILE` at 0 it hung once it reached the cap.

**Cause.** `poll` refuses more descriptors than the limit, and the evictor took that for a timeout. A mapping's pager did the same.

**Fix.** `await_readable` uses `pselect`, which has no such rule, and throws on an error. The evictor opens `/proc/thread-self/status` once, at its
start: it had taken a failure to open that for "no page is held".

**Test.** The case `no_descriptors` of tests/python/test_same_result.py. It failed with the programs of c4b46dc. There is one for `run` and one for a
mapping.

**Cost.** The pager's wait builds a set of descriptors each time. I didn't measure it.
