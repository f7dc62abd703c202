# A step on a row that a restore had undone succeeded

**Found by.** Independent testing of the fix for reads and writes of such rows.

**How it showed.** `optimizer.step()` returned, where `table.add` raised. The step had gone to spare room.

**Cause.** Steps call the library by another way, which lacked that check.

**Fix.** They have it. A step with a state also reads the length first, since the next row that was appended there would begin with that state.

**Test.** `test_an_undone_row_is_refused_before_the_length_is_asked_for[step]`.

**Cost.** A read of each table's header, which is usually cached.
