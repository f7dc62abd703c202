# Ctrl-C in `store` left a region of zeros under the name

**Found by.** Independent testing of the Python package.

**How it showed.** About half of the interruptions of a small `store(writable=True)` left a region that was no table, and storing again gave
`FF_EXISTS`.

**Cause.** The interrupt was raised as `create` returned, before the `try` that would have deleted the region.

**Fix.** The region is [hidden until it is whole](table-opened-during-store-is-shifted.md), and goes with its handle, also when the process is killed.

**Test.** `test_an_interrupted_store_leaves_nothing`, in tests/python/test_store.py. It fails with the package of c4b46dc.

**Cost.** None.
