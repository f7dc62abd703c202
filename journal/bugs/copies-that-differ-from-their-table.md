# Deep copies and typed openings differed from their table

**Found by.** Independent testing of the clients.

**How it showed.** After `region.grow`, a deep copy had shifted rows. A table that was opened with its own dtype missed appends. An append to a small writable snapshot of a packed table made it refuse all writes.

**Cause.** The copy's padding was worked out from the region's size, and whole blocks were then copied. Naming a dtype fixed the length. Nothing asked whether new rows would span blocks.

**Fix.** A deep copy takes its source's padding, and copies by byte offset. Every opening of a growing table follows its header, however it cuts the rows. That append is refused.

**Test.** `tests/python/test_every_read.py`.

**Cost.** None.
