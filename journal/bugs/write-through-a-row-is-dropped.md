# A write through a row that was read changes only a copy

**Found by.** Independent testing of the Python package.

**How it shows.** `table[3][0] = 5` leaves the table as it was, where NumPy writes through a view. The error for `table[3, 0] = 5` even advised that form.

**Cause.** Every read gives a new array.

**Fix.** Only the advice is mended: `test_the_advice_for_a_column_stores_it`, in tests/python/test_updates.py.

**Why it is open.** Neither way out was built. A read-only result would refuse `table[3] += 1`, which changes the copy and then stores it. A result that writes through would turn
`row = table[3]; row /= norm`, in programs that work today, into a change of shared data. `test_a_write_through_a_row_is_stored_or_refused` is the expected failure.
