# Four conversions gave other values in silence

**Found by.** Independent testing of the Python package.

**How it showed.** `to_arrow` dropped the 10 of `datetime64[10s]`. A mapping that is no dict was stored as its keys. A list of frames mixed columns that came in different orders. `table == date` was `False`.

**Cause.** Each check named the usual types, and not the kind.

**Fix.** Such times are converted to their plain unit. Any mapping is refused. A list's parts keep one order of named columns, as chunks do. A table refuses a comparison with any number, time, sequence or foreign array.

**Test.** The last tests of tests/python/test_columns_nested.py, and `test_a_table_is_not_compared_with_values`.

**Cost.** None.
