# `store` rounded 64-bit ids

**Found by.** Independent testing of the Python package.

**How it showed.** Three distinct ids read back as one, from an Arrow table with mixed types or a null, a nullable pandas array, an Index or a
Categorical.

**Cause.** NumPy converts those to float64. The check knew only `dtypes` and `null_count`, which they lack.

**Fix.** `_loss` compares each column of an Arrow table with the result, refuses pandas' own dtypes in any container, and refuses any source that
declares integers and yields floats. Lists, tuples, ranges and deques are judged by value: `[1, 2.5]` is stored, and `[2**60 + 1, 0.5]` and `[1,
"one"]` are refused. Assignment to a table skips that last check, because NumPy converts each part straight to the table's dtype, so tuples for a
structured table are exact.

**Test.** tests/python/test_columns.py, and `test_parts_with_no_common_dtype_are_refused` in test_store.py. All 13 cases fail with the package of
c4b46dc.

**Cost.** Storing an Arrow table converts each column twice, and a list of floats is walked once more.

A first version used `dtypes` only for frames, and an existing test of a column caught that. Refusing every unknown container was not done: images and mappings store rightly.
