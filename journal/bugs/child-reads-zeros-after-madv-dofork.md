# A child read zeros from a mapping after `MADV_DOFORK`

**Found by.** Independent testing of the client library.

**How it showed.** About 3,690 of 4,096 pages were zeros in the child, with no signal.

**Cause.** Only `MADV_DONTFORK` kept children out, and the program can undo it.

**Fix.** The fork handler of [forked-worker-reads-other-memory](forked-worker-reads-other-memory.md) gives the advice again, to the parts of the
mapping that are still watched.

**Test.** The case `forked_children` of tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** None besides that handler.

**Left.** `bare_child_after_advice` is an expected failure.
The same advice still takes effect for a fork that runs no handler, and on pages that were moved out of the mapping. I saw no way to tell
those from what another userfaultfd watches, short of registering them, which can catch memory that another thread has just mapped.

**Why a bare fork is not fixed.** Between the advice and the child's read, no code of ours runs, and Linux gives the child unwatched memory, where a missing page is
zeros. The one exception is a report of the fork, which needs `CAP_SYS_PTRACE`. Even then, reading the report lets both processes run, and a parent that exits
takes the pager with it. `run` holds them back with a second page that every fork copies. In a mapping that would make every `fork` wait, with the allocator's
locks held, for a pager thread that allocates. This was reasoned, and not built.
