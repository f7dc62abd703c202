# Nulls and time zones inside Polars' arrays and structs were dropped

**Found by.** Independent testing of tables and conversions.

**How it showed.** `store` turned a null into NaN, dropped a time zone, and turned a time beside a float into a float.

**Cause.** Only the outer type was checked.

**Fix.** Each field of a struct, and the elements of an array, go through the same check as a flat column. A Polars string's trailing zero bytes were lost too, and are now refused.

**Test.** `test_a_loss_inside_a_nested_column_is_refused` and `test_columns_with_mixed_fields_or_trailing_zeros_are_refused`.

**Cost.** A nested column is converted twice.
