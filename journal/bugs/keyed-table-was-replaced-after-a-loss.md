# A keyed table that had lost blocks could only be replaced

**Found by.** Independent testing that followed the guide.

**How it showed.** After a power cut and `fairfetch restore`, a program that served from a keyed table failed for good. A grantee's restore stopped half-way every time, and the owner's needed the table's room twice.

**Cause.** Every process remembers its keys' rows, so an index could not go back.

**Fix.** The header has a generation, which readers check after they have read. The restore marks it as being rebuilt, takes all blocks back, counts all the room as given out, and sets a new generation.

**Test.** `test_a_checkpoint_brings_a_table_back_after_a_power_cut`, which accepted a replaced table, `test_nothing_is_read_from_an_index_that_is_half_back`, `test_a_grantee_brings_a_keyed_table_back_after_a_power_cut`.

**Cost.** Each read of a writable keyed table also reads its cached header, and fails while that is lost. [The design](../planning-restores.md) has the times. The room that the table had spare is not used again.
