# A write to a sealed mapping vanished

**Found by.** Independent testing of `fairfetch run` and mappings. It was a lead, from reading.

**How it showed.** After `mprotect` made some pages writable, what was written to them was gone at their next eviction.

**Cause.** Sealed pages are only dropped.

**Fix.** They are now mapped write-protected. A write that `mprotect` lets through is a fault, and the pager keeps that page for good.

**Test.** The case `patched_sealed_pages` of tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** Such pages stay local past the cap.
