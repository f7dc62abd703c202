# The child of a direct fork read zeros if another thread was in `fork`

What the fix below left open was ended later, and that fix replaced: see [fence](../fence.md).

**Found by.** Review of the code. It was listed as a limit.

**How it showed.** With one thread forking each way, a child read zeros within 40 forks.

**Cause.** A fork's report names no thread, so the first after the library had prepared one was taken for the library's, and its userfaultfd was
closed.

**Fix.** The pager holds that userfaultfd until the library's fork is over. If a second report comes first, it can't tell which is which, and gives
both children all their pages. The first may be running by then, so the pager follows its changes too, and welcomes the library's child only once it
has finished.

**Test.** The case `forks_of_both_kinds` of tests/python/test_same_result.py. It failed before the fix.

**Cost.** In such a race the library's child starts with all its pages local.

**Left.** Without `CAP_SYS_PTRACE`, far memory is open to any child for the length of a `fork`, and nothing is reported: the last case of
`test_unseen_calls_may_overlap_forks_in_a_container`. `MADV_DOFORK` belongs to the mapping and not to a thread, a direct fork waits for nothing that a pager can hold, and its child runs none of our code.
So that child reads zeros for what is missing, unless nothing is. Bringing every page back for each `fork` of a program with threads would end the cap for all such programs in containers.
A program with direct forks already fails there, with `SIGSEGV`, at any other moment.

**Not chosen.** Asking `/proc` which threads are inside `clone` needs the right to trace them, and a wait for each to block.
