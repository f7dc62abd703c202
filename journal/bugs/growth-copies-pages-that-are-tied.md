# Under `run`, growth by `mremap` lost fixed reads, memory policies and seals

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** A fixed read of io_uring into a grown mapping succeeded, and left its old bytes. A policy from `mbind` was gone. A sealed mapping was duplicated.

**Cause.** To keep a grown mapping far, the library copies it. A copy has only the bytes.

**Fix.** The kernel moves it instead if it is sealed, has a policy, or the process has held pages or a ring. I first trusted `VmPin` for io_uring too, but as root on Linux 7.3 it stays zero.

**Test.** `test_growth_keeps_what_pages_are_tied_to`, in tests/python/test_same_result.py. Each case failed before the fix.

**Cost.** In such a process the moved pages stay local once they are touched. Each copy first looks at the process's descriptors.
