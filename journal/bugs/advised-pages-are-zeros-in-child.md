# Moved and advised pages were zeros in a child

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** A buffer was moved with `MREMAP_FIXED`, advised `MADV_SEQUENTIAL` and filled. Its evicted pages were zeros after a fork.

**Cause.** A fork knew far areas by the arena's records or by their `MADV_RANDOM` mark. The move ended the first, and the advice the second.

**Fix.** A fork takes every watched area in the arena that isn't lent, and those that it has seen moved out. The records follow a move, and change
only after a call has succeeded.

**Test.** The case `advised_moves` of tests/python/test_same_result.py. It failed with the programs of c4b46dc. `direct_advised_moves` passed there
too, and guards the new rule.

**Cost.** None.
