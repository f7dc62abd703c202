# Under `run` in a container, an old `MADV_DONTFORK` hid a new mapping from children

**Found by.** Independent testing of `fairfetch run`, before the fault was released.

**How it showed.** Without `CAP_SYS_PTRACE`, the advice covered moved far pages and an ordinary neighbour. The neighbour was unmapped and a new mapping got its address. A child that read it got `SIGSEGV`.

**Cause.** [The record of that advice](fork-ignores-madv-dontfork.md) took the whole range, but the library follows changes only where far pages may be. Each fork gave the stale advice again.

**Fix.** Only the part where far pages may be is recorded. A fork gives the advice again only to areas that are far then, which also covers an unseen `munmap`.

**Test.** `test_advice_about_forks_ends_with_its_mapping`, in tests/python/test_same_result.py. Both cases failed before the fix. A random program that had shown such a `SIGSEGV` then passed 3 of 3 runs.

**Cost.** None measured.
