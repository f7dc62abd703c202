# Two ways to copy dropped an optimizer's state, or replaced it

**Found by.** Independent testing of clients and of operators' tools.

**How it showed.** fsspec's `cp` of a trained table left its states out. `get /` and `put /` replaced the state of a granted table with a plain region, which refused every step.

**Cause.** fsspec copied bytes. `get` took a state for a plain file unless its table was copied too, and `put` let a file replace it.

**Fix.** fsspec copies a table that has states by a snapshot, which a transaction can't hold back and so refuses. `get /` leaves such a state out and says so, and `put` replaces no state with a file.

**Test.** `test_training_goes_on_from_fsspecs_copy` and the one after it.

**Cost.** Each `cp` of a file lists one prefix. Not measured.
