# Chunks that had been used up replaced a graph with an empty one

**Found by.** Independent testing of the loaders.

**Cause.** `from_edges` took an iterator with nothing left for a graph with no edges.

**Fix.** An iterable with no chunk is refused, unless it is a sequence, which can't be used up.

**Test.** `test_chunks_that_have_been_used_up_replace_no_graph`.

**Cost.** A generator that rightly has no edges must give one empty chunk.
