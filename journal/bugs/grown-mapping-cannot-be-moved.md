# A grown mapping couldn't be moved

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** In a forked child, `MREMAP_FIXED` of a mapping that had grown gave `EFAULT`. So did moving one with a read-only part, which Linux
6.17 allows.

**Cause.** Growth in place added a second mapping, which can't merge with an inherited one. And Linux moves several mappings at once only if no
userfaultfd watches them.

**Fix.** The kernel now does the growing. After `EFAULT` from such a move, the library moves the mappings one by one.

**Test.** The cases `grown_and_moved`, `several_moved` of tests/python/test_same_result.py. They failed with the programs of c4b46dc.

**Cost.** On older kernels such a move succeeds under `run` where it fails alone.
