# Columns of objects were stored as addresses, or lost their nanoseconds

**Found by.** Independent testing of tables and conversions.

**How it showed.** `store_ragged` of a Polars column of objects stored each row's 8-byte address. Lists of pandas' times were cut to microseconds, and mixed text and bytes all became bytes.

**Cause.** Whatever offered Arrow's interface was read through it. A column of objects declares no type, so Polars exports pointers, and Arrow guesses a type for pandas.

**Fix.** Such a column is read as a Python sequence, which refuses what it can't keep. Times in lists become NumPy's at their own precision, and a time zone is refused.

**Test.** `test_polars_objects_are_stored_by_value`, `test_lists_of_times_keep_their_nanoseconds` and `test_no_common_type_is_guessed_for_objects`.

**Cost.** Columns of objects are converted in Python, as lists are. Not timed.
