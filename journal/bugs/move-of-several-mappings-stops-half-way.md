# Under `run`, a move of several mappings stopped half way

**Found by.** Independent testing of `fairfetch run`, with a fuzzer.

**How it showed.** `mremap` with `MREMAP_FIXED` gave `EFAULT` for a range that began with a local mapping, which had moved all the same.

**Cause.** Linux 6.17 moves mappings in turn until it meets one that a userfaultfd watches. The library tried the whole call first, and its second
try, part by part, then found the start unmapped.

**Fix.** Such a move lists the mappings first, and is made part by part if there are several (src/preload/split_mappings.cpp). Going on from
where the first try stopped would have been cheaper, but another thread may by then have mapped something in the part that was left.

**Test.** The case `mixed_moved` of tests/python/test_same_result.py. It failed before the fix.

**Cost.** Each such move of far memory reads `/proc/self/maps`.
