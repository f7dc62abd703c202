# `append` stored the text "False" as True

**Found by.** Independent testing of loaders, with rows from `csv.reader`.

**How it showed.** "False" and "0" became True, a time was cut to its day, and nanoseconds wrapped round in an int32.

**Cause.** The check for changed values passed every pair of kinds that it didn't list.

**Fix.** It refuses those. Text and times are first turned into the numbers or times that they stand for, and compared as such. A finite number that would become infinite is refused too.

**Test.** Seven more cases of `test_an_append_only_rounds_to_the_tables_floats`.

**Cost.** Text for a column of truth values must be converted first, even "True".
