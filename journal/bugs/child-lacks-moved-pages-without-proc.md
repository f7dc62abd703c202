# In a container, a child that was forked without `/proc` lacked moved pages

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** After `chroot`, `mremap` and `fork`, the child got `SIGSEGV`.

**Cause.** With no list of mappings, the guard against unseen forks was lifted only from the arena. It was not put back either.

**Fix.** Both now go by the library's own record, which has the pages that were moved out.

**Test.** `test_a_child_in_a_container_has_moved_pages`, in tests/python/test_same_result.py. It failed before the fix.

**Cost.** None.
