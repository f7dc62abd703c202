# The preloaded library's own memory could land in a program's hole

**Found by.** Review of the code.

**How it showed.** A program with one thread unmapped some local pages, then some far ones, and found the first hole taken. With `MAP_FIXED` it would
have mapped over the library's tables.

**Cause.** The library let Linux choose where its own allocations go.

**Fix.** It asks for addresses that Linux doesn't hand out unasked.

**Test.** The case `hole_stays_empty` of tests/python/test_same_result.py. It failed before the fix.

**Cost.** A few more page tables in each process.
