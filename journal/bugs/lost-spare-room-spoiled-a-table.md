# A table that had lost only spare room took no append or snapshot (partly open)

**Found by.** Independent testing of operators' tools, with two of six servers killed.

**How it showed.** Of 89 tables that had kept every row, 14 gave `FF_DATA_LOST` for `append`, `snapshot` and `get`.

**Cause.** A lost block comes back only if it is written whole, and no call on rows reaches spare room. For the same reason `table[:] = rows` could not bring back a last block that had some.

**Fix.** An append or a snapshot that meets a lost block writes zeros to those of the spare rows and of their states, and tries once more. A slice that sets all the rows of a lost last block fills it up with zeros.
Both hold an append's claim on the spare rows meanwhile, so they overwrite nobody's. A block with a lost row stays lost.
At first an append that covered the lost blocks whole met no error, and so left its rows' states lost. It now looks first.

**Test.** tests/python/test_lost_room.py, and `test_the_states_of_spare_rows_come_back_with_them`.

**Cost.** A write of a slice that ends a grown table first reads its last row. An append of a block or more first reads a byte in each extent.

**Left.** `get` and `ff_snapshot` copy a region's bytes, and can't take an append's claim. To give zeros for a lost block by the look of a header would be a guess. `test_get_needs_no_lost_spare_room` is expected to fail.
