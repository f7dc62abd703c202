# The child of a direct fork read zeros if another thread was in `fork`

**Found by.** The developers, who had listed it as a limit.

**How it showed.** With one thread forking each way, a child read zeros within 40 forks.

**Cause.** A fork's report names no thread, so the first after the library had prepared one was taken for the library's, and its userfaultfd was
closed.

**Fix.** The pager holds that userfaultfd until the library's fork is over. If a second report comes first, it can't tell which is which, and gives
both children all their pages. The first may be running by then, so the pager follows its changes too, and welcomes the library's child only once it
has finished.

**Test.** The case `forks_of_both_kinds` of tests/python/test_same_result.py. It failed before the fix.

**Cost.** In such a race the library's child starts with all its pages local.

**Left.** Without `CAP_SYS_PTRACE`, far memory is open to any child for the length of a `fork`, and nothing is reported. That is an expected failure.
So is a direct `MADV_GUARD_INSTALL` (`direct_guards`): it changes only page tables, where an evicted page has nothing, and sends no report. Through
`syscall` it now works (`numbered_guards`). I did nothing new about direct I/O or a direct `MAP_FIXED` before Linux 6.8:
[same-result](../same-result.md) has the options that were weighed. `reads_beside_replacement` shows the second, on read-only pages, as an expected failure.
Only `mremap` can take those, and it can't be told to take them only if they are still watched. Never evicting them would break the cap.

**Not chosen.** Asking `/proc` which threads are inside `clone` needs the right to trace them, and a wait for each to block.
