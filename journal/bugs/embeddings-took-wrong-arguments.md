# Three wrong arguments gave wrong vectors

**Found by.** Independent testing of keyed tables.

**How it showed.** A negative `padding_idx` that was assigned later was summed and trained, or crashed the process. A last offset short of the ids gave other vectors than PyTorch's. Arrow and a DataLoader paired a keyed table's ids with the rows of 0, 1, 2 and so on.

**Cause.** Only the constructor checked the padding. Any last offset within the ids passed. A keyed table has a length and takes any integer, so it passed for a sequence.

**Fix.** The padding is checked whenever it or the table is set. The last offset must be the number of ids, as PyTorch's manual says; its own result depends on the dtype. A keyed table refuses both libraries' protocols.

**Test.** `test_a_padding_that_is_set_later_is_checked_as_one_that_is_given`, `test_a_last_offset_that_leaves_ids_out_is_refused`, `test_what_takes_a_sequence_refuses_it` and `test_arrow_refuses_a_keyed_table_as_a_column`.

**Cost.** A DataLoader refuses a keyed table even if its sampler gives the right ids.
