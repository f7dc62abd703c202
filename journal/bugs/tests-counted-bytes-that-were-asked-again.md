# A test's count of fetched bytes failed by chance

**Found by.** One run of the tests under the address sanitizer, on a busy machine.

**How it showed.** `SparseRowsMoveAndCacheOnlyThemselves` counted 50 blocks, for at most 49. With twelve copies of it on two cores, 2 of 12 failed so.

**Cause.** A read gives up on a quiet server and asks again, and bytes that had arrived by then are counted twice. That comes from reading the code, and from the cure.

**Fix.** The seven tests of the library that count bytes so closely have a cluster with twenty times the patience. Their bounds are unchanged. Starved in the same way, 36 of 36 pass.

**Cost.** None.
