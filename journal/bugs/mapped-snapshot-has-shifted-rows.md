# A mapping of a snapshot showed padding as data

**Found by.** Independent testing of tables.

**How it showed.** `map_sealed` of a snapshot with rows of 400 bytes had 2,990 wrong rows of 3,000.

**Cause.** A snapshot keeps its source's padded blocks, and a mapping took each block for a page.

**Fix.** A page of a padded region is put together from the blocks that hold its bytes (`src/mapping/location.h`), for faults and for prefetches.

**Test.** `tests/python/test_every_read.py` tries every way to read against every kind of table.

**Cost.** The faults of such a mapping are served one at a time.
