# A mapping lost its advice when it grew

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** After `mremap`, a child read its parent's bytes from 1,536 of 2,048 pages that were marked `MADV_WIPEONFORK`.

**Cause.** The library imitated growth with a fresh mapping, beside the old one or as a copy.

**Fix.** Growth in place is left to the kernel, after the arena has unmapped its spare addresses there. A mapping that is locked, wiped or guarded is
never copied: the kernel moves it.

**Test.** The case `grown_advice` of tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** The pages of such a moved mapping stay local once they are touched.
