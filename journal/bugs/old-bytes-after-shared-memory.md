# Fresh memory had old bytes after `shmat`

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** After `shmat` with `SHM_REMAP` over far pages, anonymous memory that was mapped there held their bytes.

**Cause.** Linux reports no unmapping for `shmat`, and watching a new mapping didn't clear the page table.

**Fix.** Watching now forgets what was there, once none of it is in flight. `shmat` is replaced, and does the same.

**Test.** The cases `shared_memory`, `direct_shared_memory` of tests/python/test_same_result.py. They failed with the programs of c4b46dc.

**Cost.** A new mapping waits for writes of the pages that were at its addresses.
