# A `store` that was refused for its name had spent a chunk

**Found by.** Independent testing as a newcomer.

**How it showed.** The same iterator, given again with `replace=True`, replaced a good table with one that lacked its first chunk.

**Cause.** The first chunk was drawn to learn the rows' shape, before anything asked for the name.

**Fix.** A hidden region of one byte tries the name first, as for a graph. A ragged table already did.

**Test.** `test_a_name_that_is_taken_is_refused_before_a_chunk_is_spent`.

**Cost.** One more creation and deletion for each table that is stored from chunks. Not measured.
