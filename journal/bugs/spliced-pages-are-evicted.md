# Under `run`, a pipe kept the old frames of pages from `vmsplice`

What the fix below left open was ended later, and that fix replaced: see [fence](../fence.md).

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** The program wrote to pages that it had given to a pipe, and the reader got the earlier bytes.

**Cause.** A pipe refers to a page without pinning it, so `UFFDIO_MOVE` takes it.

**Fix.** `vmsplice`, also through `syscall`, keeps local what one call can give to the pipe. A direct call is not seen, and Linux shows such a reference nowhere: `direct_spliced_pages` is an expected failure.

**Test.** The case `spliced_pages` of tests/python/test_same_result.py. It failed before the fix.

**Cost.** Those pages stay local until they are freed, since a pipe can pass them on, and nothing says when the last has let go.
