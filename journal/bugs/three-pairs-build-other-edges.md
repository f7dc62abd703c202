# Three pairs were taken for three columns

**Found by.** Independent testing of graphs and the PyG loader.

**How it showed.** `from_edges` of a triangle as `[(0, 1), (1, 2), (2, 0)]` built two other edges with weights.

**Cause.** Only the chunk's length was looked at.

**Fix.** A chunk of two or three by two or three is columns only if it is a tuple of lists or arrays, or if another chunk of that build can only be columns. Otherwise the build is refused.
Refusing each such chunk by itself would have failed a long build of 2 by N arrays at its short last chunk.

**Test.** `test_a_few_edges_are_not_taken_for_columns` and `test_another_chunk_shows_that_a_short_one_is_columns`.

**Cost.** A graph of two or three edges must spell its chunk as a tuple.
