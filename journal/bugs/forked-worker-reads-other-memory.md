# A forked worker read its own arrays through its parent's mapping

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** A PyTorch DataLoader returned 100 wrong rows of 100, where the documents promise `SIGSEGV`.

**Cause.** `MADV_DONTFORK` leaves a hole in the child, which Linux filled with the child's next allocations.

**Fix.** Two things. A mapping now asks for an address tens of TiB from where Linux puts mappings, which also protects the child of a fork that runs
no handler. And a fork handler covers each hole with inaccessible pages. It reads `smaps` first, since the program may have replaced parts of the
mapping or moved them elsewhere.

**Test.** The case `forked_children` of tests/python/test_same_result.py. It failed with the programs of c4b46dc. It runs under `run` too.

**Cost.** While a mapping is open, each `fork` reads `smaps`, which walks the page tables once more.

**Not chosen.** Letting the child inherit the pages and covering them afterwards leaves no hole for an earlier fork handler to fill, but such a
handler, or a bare `clone` in another thread, would read zeros.
