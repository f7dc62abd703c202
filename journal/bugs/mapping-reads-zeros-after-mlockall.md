# A sealed mapping read as zeros after `mlockall`

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** After `mlockall(MCL_FUTURE)`, `ff_map_sealed` succeeded and all 4,096 pages were zeros.

**Cause.** Linux fills a locked, readable mapping inside `mmap`, before it is watched, so no fault ever came.

**Fix.** `MappedRange` maps the addresses inaccessible. They are watched, unlocked and only then opened. The evictor also unlocks its staging pages,
without which it fell back on the annex.

**Test.** The case `locked_memory` of tests/python/test_same_result.py. It failed with the programs of c4b46dc. It also checks that a private mapping
keeps to its cap.

**Cost.** A mapping made after `mlockall` is not locked.
