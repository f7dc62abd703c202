# A write from a finalizer landed in another region

**Found by.** Independent testing of the Python package.

**How it showed.** An object in a reference cycle opened a region in `__del__`, and then flushed to its own. The write was acknowledged, and went to
the region that had just been opened.

**Cause.** The collector runs a cycle's finalizers in any order. `Handle.__del__` freed the C handle first, and the next open got its address.

**Fix.** The pointer now belongs to `Owner` (python/owner.cpp), a C type that the collector doesn't track. It frees the handle in `tp_dealloc`, which
comes only after every finalizer that can reach it, and it holds its parent's `Owner`, so a region always goes before its job.

**Test.** `test_a_finalizer_in_a_cycle_writes_to_its_own_region`, in tests/python/test_lifetimes.py. It fails with the package of c4b46dc.

**Cost.** One small allocation for each handle. Calls are unchanged.

Clearing the pointer in `__del__` was not tried: the flush would then fail, and tables keep a copy of the address.
