# A program couldn't read its own memory through `fopen`

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** `/proc/self/mem` gave `EIO` on evicted pages.

**Cause.** Only `open` and `openat` looked at the path, and knew two spellings.

**Fix.** So do `fopen`, `freopen` and `syscall`. For any file named `mem`, the library asks the kernel whose it is.

**Test.** The case `memory_file_by_other_names` of tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** None. A symbolic link of another name is still missed.
