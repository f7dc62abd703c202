# A read whose output overlapped its ids gave other rows

**Found by.** Checking the manual's limits against its promises.

**How it showed.** `ff_read_rows` returned `FF_OK` with wrong rows, and `ff_gather` was refused by the agent. The manual forbade such a call.

**Cause.** A read looks at its ids again after it has begun to fill its output.

**Fix.** Those two calls and `ff_read_batch` first copy any ids that an output overlaps.

**Test.** tests/python/test_overlapping_ids.py.

**Cost.** Two comparisons for each pair of a call's parts. With over 64 parts, the ids are always copied.
