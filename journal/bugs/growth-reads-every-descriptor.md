# Under `run`, many descriptors slowed growth by `mremap`

**Found by.** Independent testing of `fairfetch run`, before the fault was released.

**How it showed.** With 5000 descriptors, 312 calls of Python's `mmap.resize` took 2.2 s, where they took 0.08 s with few or in 0.2.0.

**Cause.** [The look for a ring](growth-copies-pages-that-are-tied.md) read every descriptor's link in `/proc` before each copy.

**Fix.** A ring is open for reading and writing, and is no socket. Cheap calls rule out the rest first.

**Test.** `test_growth_reads_no_link_of_a_file_that_is_no_ring`, in tests/python/test_same_result.py. It failed before the fix.

**Cost.** The same case takes 0.3 to 0.4 s. Other files that are open for both still cost about 1.3 µs each for every copy: with 5000 of those it takes 2.1 s, as before.

**Not chosen.** The list of mappings is read anyway and shows most rings, but not one with `IORING_SETUP_NO_MMAP`, whose fixed reads would be lost.
