# A child read zeros from a mapping after `MADV_DOFORK`

What the fix below left open was ended later, and that fix replaced: see [fence](../fence.md).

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

**Why a bare fork is not fixed.** Between the advice and the child's read, no code of ours runs, and Linux gives the child unwatched memory, where a missing page is zeros. It refuses that advice only
for a device's mapping. The markers that a fork copies into a child, of guards and poison, end the parent too. The one exception is a report of the fork, which needs `CAP_SYS_PTRACE`.
I built that (1846d2e, reverted): the pager gives the child all its pages, as under `run`.

| a child of `_Fork` reads 2,048 pages | wrong |
|---|---|
| the parent waits for it | 0, in 3 runs |
| the parent exits, and takes the pager with it | 1,640 to 1,648, in 3 runs |
| without the capability | 1,640 |

It passed the test, and mended only the first row. The fork then also waits for a pager thread that allocates, so by reading it hangs where the forking thread holds an allocator's lock: in a signal's
handler, or in any `_Fork` under `run`. The second row needs a page that every fork copies, as `run` has, and that would spread the hang to programs that never gave the advice.
