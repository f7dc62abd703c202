# Ten times as many cached closes took 100 times as long

**Found by.** Independent testing of the library's limits.

**Cause.** `ff_close` searched the job's whole list of regions. Cached openings share a handle, so nothing bounds that list.

**Fix.** A region knows its place in the list.

**Test.** `CachedOpensTest.ACloseTakesNoMoreWorkAmongManyOpenings`.

**Cost.** Eight bytes for each open region.
