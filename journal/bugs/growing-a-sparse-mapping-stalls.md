# Growing a sparse mapping took for ever

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** `mremap` of 256 GiB with two touched pages was not done after 20 s.

**Cause.** The copy touched every page. `realloc` did too.

**Fix.** `Arena::copy` skips a page if neither the pager nor `pagemap` knows anything of it. Both are asked, since a page that is written after a
direct `MADV_FREE` is present though the pager has forgotten it. `realloc` uses it above 32 MiB.

**Test.** The case `sparse_growth` of tests/python/test_same_result.py. It failed with the programs of c4b46dc. It counts evictions.

**Cost.** The time still grows with the addresses: one request and one read of `pagemap` for each 128 MiB.

**Not chosen.** The kernel's own move is free, but leaves every moved page local. `mincore` is cheaper than `pagemap`, but takes a swapped page for a
missing one.
