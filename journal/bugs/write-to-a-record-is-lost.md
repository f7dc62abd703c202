# A write to one record was lost, and `table == 10` was False

**Found by.** Reading the code of tables.

**How it showed.** `table[1, 0]["field"] = 5` changed nothing and raised nothing. `table[table == 10]` indexed with `False`.

**Cause.** A single record is a view of the fetched rows, but no ndarray, so it missed the read-only flag. A table had no comparison of its own.

**Fix.** The fetched rows are made read-only before the record is taken. Comparing a table with numbers or a sequence raises `TypeError`.

**Test.** `test_a_write_to_one_record_of_a_copy_raises` and `test_a_table_is_not_compared_with_values`.

**Cost.** None.
