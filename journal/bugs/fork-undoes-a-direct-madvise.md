# A fork undid a direct `madvise`

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** A quarter of the children saw old bytes in pages whose `madvise` had returned.

**Cause.** The child's page table is copied before the fork, and only the C library's `madvise` waited for the lock.

**Fix.** `syscall`, `process_madvise` and the C library's own symbols now lead to the lock. For an instruction of the program's, the pager applies
each change that it reads before the fork's report to the child's table too. If pages were moved meanwhile, the child is given all its pages, like the
child of a direct fork.

**Test.** The cases `forks_beside_numbered_dropping`, `forks_beside_looked_up_dropping`, `forks_beside_direct_dropping` of
tests/python/test_same_result.py. They failed with the programs of c4b46dc. `forks_beside_direct_moves` failed before the last part of the fix.

**In a container.** Without `CAP_SYS_PTRACE` there is no report of the fork, and I had thought that a direct call couldn't then be placed before or after it. It needn't be: the pager
leaves changes unread from the copy of the table to the end of the fork (src/mapping/space_forks.cpp), so none returns in between. It can't peek, but `fdinfo` counts the unread faults, and
those are read first. What the child will touch is now brought back before the copy. No fault can be served while a change waits, so there are two ways out:

- The forking thread faults. It has not forked yet, so the changes are read, and drops are applied to the child.
- The fork takes over 10 s, as if it waited for the thread that is held. They are read, and the child ends with `SIGBUS` and the cause. So it does after a move in the first case.

Two cases of `test_unseen_calls_may_overlap_forks_in_a_container` failed 8 of 8 runs before, and passed 24 of 24 after. `test_a_child_ends_if_nobody_can_tell_what_it_has_inherited` shows the second way out.

**Cost.** One more exchange with the pager for each fork. In a container, a direct call waits for another thread's fork, and other threads' faults wait with it.

**Left.** With `CAP_SYS_PTRACE`, by reading, a direct call that waited for the fork's own lock can be reported just ahead of the fork, and then reaches the child.
