# `put` didn't pad an appended table whose records hold arrays

**Found by.** Independent testing of the operator's tools.

**How it showed.** After `get` and `put` of a table of ids and vectors that had been appended to, every write to a row was refused, since rows spanned blocks.

**Cause.** The size of a row was summed from the header's type codes, and that gave up on a field with a shape. Dividing the file by its rows, which came next, is defeated by spare rows.

**Fix.** The header's type is parsed by its grammar, with nested fields, titles and shapes.

**Test.** Two new cases of `test_a_grown_table_survives_get_and_put`.

**Cost.** None. A field's name with a quote in it still goes by the division.
