# `async_save` wrote a table's rows in place of other tensors

**Found by.** Independent testing of the clients.

**How it showed.** In 5 and 7 of 20 checkpoints, a second table or a Linear's weight was wrong, with no error.

**Cause.** A state's tensor gave a new storage each time, which died at once. PyTorch's stager remembers copies by the storage's id, so the next object at that address got the table's. It also copied the tensor's attributes, and with them the table itself.

**Fix.** The storage lives as long as its tensor, and the attributes are slots of a base class.

**Test.** `test_staging_copies_only_a_states_rows_and_can_tell_storages_apart`.

**Cost.** None.
