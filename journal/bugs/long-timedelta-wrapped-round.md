# A long timedelta was stored as a negative one

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** `store_ragged` of `timedelta.max` read back as -67,519,912 days.

**Cause.** Lists of Python's times had just become accepted, and `numpy.timedelta64` wraps round.

**Fix.** A time that doesn't come back from NumPy as it was raises.

**Test.** `test_a_time_too_long_for_numpy_is_refused`.

**Cost.** None.
