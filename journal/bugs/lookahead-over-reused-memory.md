# `Lookahead` gave later batches' ids when their memory was reused

**Found by.** The developers, who had put it in the manual as a caveat.

**How it showed.** Over an iterable that refills one buffer, batches 1 to 6 came as 3, 4, 5, 6, 6, 6.

**Cause.** It holds batches while it asks for the next ones.

**Fix.** It takes a snapshot of each batch that waits: arrays, tensors and buffers, in containers or as attributes. It gives the batch itself while
that is unchanged, and copies from the first change on,
[which was wrong](lookahead-drops-the-loops-writes.md). Lists, tuples and arrays of batches need none.

**Test.** `test_an_iterator_may_reuse_its_memory` and `_its_containers` in tests/python/test_lookahead.py, and `test_a_loader_may_reuse_its_tensors`.
All fail with the package of c4b46dc.

**Cost.** A copy and a comparison of each batch, unless `reuses_memory=False`.

Always giving the copy is simpler, but a program that writes through its batches' views would silently lose those writes. Comparing only the ids misses reused labels.
