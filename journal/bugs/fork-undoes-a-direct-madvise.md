# A fork undid a direct `madvise`

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** A quarter of the children saw old bytes in pages whose `madvise` had returned.

**Cause.** The child's page table is copied before the fork, and only the C library's `madvise` waited for the lock.

**Fix.** `syscall`, `process_madvise` and the C library's own symbols now lead to the lock. For an instruction of the program's, the pager applies
each change that it reads before the fork's report to the child's table too. If pages were moved meanwhile, the child is given all its pages, like the
child of a direct fork.

**Test.** The cases `forks_beside_numbered_dropping`, `forks_beside_looked_up_dropping`, `forks_beside_direct_dropping` of
tests/python/test_same_result.py. They failed with the programs of c4b46dc. `forks_beside_direct_moves` failed before the last part of the fix.

**Cost.** None measured.

**Left.** Without `CAP_SYS_PTRACE` there is no report of the fork, so a direct call can't be placed before or after it:
`test_unseen_calls_may_overlap_forks_in_a_container` is an expected failure. With it, by reading, a direct call that waited for the fork's own lock
can be reported just ahead of the fork, and then reaches the child.
