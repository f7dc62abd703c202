# Under `run`, a child inherited pages that were withheld from it

What the fix below left open was ended later, and that fix replaced: see [fence](../fence.md).

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** After `MADV_DONTFORK` and `fork`, the child read the parent's bytes, where it should have had no mapping.

**Cause.** Before each fork, all far memory was given `MADV_DOFORK`, to undo the library's own guard.

**Fix.** Where forks are reported there is no such guard, so nothing is undone. Elsewhere the library records the program's advice, and gives it again. The child has its pager forget those pages,
or the evictor would take what the child puts there. Growth by `mremap` keeps the advice.

**Test.** `test_a_child_lacks_what_is_withheld`, in tests/python/test_same_result.py. It failed before the fix.

**Cost.** None.

**Left.** Without `CAP_SYS_PTRACE`, a direct `MADV_DONTFORK` changes nothing that could be seen, since far memory has that advice already. The child then inherits the pages, with the right bytes: `direct_withheld_pages` is an expected failure.
