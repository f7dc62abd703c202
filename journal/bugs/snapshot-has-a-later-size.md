# A snapshot had a later size than its bytes

**Found by.** Independent testing of snapshots.

**How it showed.** A writer grew a region by one row, wrote it, and repeated. Up to a fifth of the snapshots ended in several rows of zeros, which the region never had.

**Cause.** The sizes were read only after the marks.

**Fix.** They are read before the marks too, and the marks are made again if one has changed. So a state's copy also always fits its table's.

**Test.** `test_it_has_the_size_of_its_moment`.

**Cost.** One more call to the agent for each region. Growth is no write, so a step that begins with it is open to a snapshot until its first write.
