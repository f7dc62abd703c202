# Under `run`, a child read zeros from a mapping that had `MADV_RANDOM`

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** The child read zeros for evicted pages, where it should have got `SIGSEGV`.

**Cause.** That advice is the mark by which `run` knows far memory that was moved unseen, so it gave the mapping `MADV_DOFORK`.

**Fix.** The mark doesn't count among the addresses of mappings, or on pages that are lent. Where forks are reported, [no such advice is given](fork-ignores-madv-dontfork.md) any more.

**Test.** `test_no_child_in_a_container_inherits_a_mapping`, in tests/python/test_same_result.py. It failed before the fix.

**Cost.** None.
