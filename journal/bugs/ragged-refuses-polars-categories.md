# `store_ragged` refused Polars' categories

**Found by.** Independent testing of tables and conversions.

**How it showed.** A Categorical or Enum column raised Arrow's "Unsupported cast".

**Cause.** Arrow can't decode a dictionary of string views.

**Fix.** The dictionary's values are widened first, and it is then decoded.

**Test.** `test_categories_come_back_as_strings`.

**Cost.** None.
