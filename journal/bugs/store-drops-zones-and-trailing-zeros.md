# `store` changed four more kinds of input

**Found by.** Independent testing of the Python package.

**How it showed.** With no error, Arrow's timestamps lost their zone, a null among a dictionary's values became NaN, the year 3000 became 1830 in a list that also had
nanoseconds, and `b"a\0"` in a list was read back as `b"a"`.

**Cause.** The checks compared only kinds of dtype, and Arrow's `null_count` counts only a dictionary's indexes.

**Fix.** Each is refused with `TypeError`.

**Test.** Four more cases of `test_columns_that_would_change_are_refused`, and `test_lists_that_would_lose_values_are_refused`, in tests/python/test_columns.py. All fail without the fix.

**Cost.** A dictionary is decoded once more. Such input must be converted with `numpy.asarray` first.
