# A table kept rows that a restore had undone (partly open)

**Found by.** Independent testing of backups.

**How it showed.** A program appended within the spare room, and outlived a restore. `len` still counted those rows, which read as zeros, and a write to `table[-1]` reached no other reader.

**Cause.** A table kept the greatest length that it had seen. Its handle is refused only if the region itself had grown.

**Fix.** The length goes back if the header has a smaller one than was known before that read. Unpickling reads the header too.

**Test.** tests/python/test_restored_tables.py.

**Cost.** One read for each writable table that is unpickled.

**Left.** Until something asks for the length, an id below the old one reads no header: `test_an_undone_row_is_refused_before_the_length_is_asked_for`. Reading it for every lookup would cost a round trip beside any appender. The library would have to tell the package of a restore, which has not been built.
