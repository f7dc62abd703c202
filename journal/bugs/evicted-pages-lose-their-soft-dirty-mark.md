# Under `run`, an evicted page lost its soft-dirty mark

**Found by.** Review of the code, after a question from independent testing.

**How it showed.** Written pages were absent from `/proc/self/pagemap`. A collector that asks there which pages were written would miss them, and could free
live objects. No collector was tried: the kernel at hand was built without the marks.

**Cause.** The mark is in the page table, where an evicted page has nothing.

**Fix.** A process that opens its own `clear_refs`, which such a collector must, leaves far memory, as for its own `mem`. `mincore` needs nothing: it takes an
evicted page for one that is swapped out.

**Test.** The case `soft_dirty_pages` of tests/python/test_same_result.py. It failed before the fix.

**Cost.** Such a process is all local, also if it only meant to reset its peak of resident memory.
