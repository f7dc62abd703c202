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
