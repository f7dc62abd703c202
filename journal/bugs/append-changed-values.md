# `append`, and `store` of records, silently changed values

**Found by.** Independent testing of the clients.

**How it showed.** `append(["annabel"])` to a table of three letters stored `ann`, 2^40 + 5 became 5, and 1.75 became 1. `store` of records whose field was int64 in one and float64 in another rounded the ids.

**Cause.** `append` converted as NumPy's assignment does, while `np.append` would have widened. The check of `store` didn't look into fields.

**Fix.** `append` compares the converted rows with those that it was given, field by field, and raises `TypeError` unless they differ only by rounding to floats. `store` checks each field. An assignment to rows still converts as NumPy's does.

**Test.** `test_an_append_only_rounds_to_the_tables_floats` and `test_records_whose_fields_would_lose_values_are_refused`, which failed before the fix.

**Cost.** One or two more passes over rows of another dtype. A program that counted on the truncation must convert its rows.
