# A fork beside `munmap` killed the child

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** About one child in 50 died of `SIGBUS` at birth.

**Cause.** The fork listed the far areas, another thread unmapped one, and the child failed to watch it.

**Fix.** `munmap` now holds the arena's lock. For a direct call, a child that can't watch an area watches what it has of it. Stored pages with no
mapping, which such a child may be left with, are forgotten when they can't be mapped and no report is outstanding. Bringing every page back would
otherwise never end.

**Test.** The cases `forks_beside_unmapping`, `forks_beside_direct_unmapping` of tests/python/test_same_result.py. They failed with the programs of
c4b46dc.

**Cost.** `munmap` of far memory waits for a fork in another thread.
