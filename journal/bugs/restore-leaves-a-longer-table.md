# A table kept rows that a restore had undone

**Found by.** Independent testing of backups.

**How it showed.** A program appended within the spare room, and outlived a restore. `len` still counted those rows, which read as zeros, and a write to `table[-1]` reached no other reader.

**Cause.** A table kept the greatest length that it had seen. Its handle is refused only if the region itself had grown.

**Fix.** The length goes back if the header has a smaller one than was known before that read. Unpickling reads the header too.

**Test.** tests/python/test_restored_tables.py.

**Cost.** One read for each writable table that is unpickled.

**Ids below the old length.** Those read no header, so they still gave zeros. Reading it for every lookup would cost a round trip beside any appender.
But no program is served after a restore until a new agent has opened its regions again. The library counts that (`ff_region_reopenings`). A lookup or a write that ends under a new count reads the length, and raises `IndexError` if it has used a row beyond it.
The check follows the call, since the call itself may be what finds the new agent. `test_an_undone_row_is_refused_before_the_length_is_asked_for` tries seven kinds of call.

That costs one load for each call on a writable table, and one read after each restart of the agent. A future at first confirmed the whole known length, and so refused rows that were kept, as independent testing found.
Refusing every handle after a restore would have been simpler, but would end programs whose tables never grew.
