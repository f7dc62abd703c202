# A freed block kept `MADV_WIPEONFORK`

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** Whatever was allocated there next read as zeros in every child.

**Cause.** Freeing only dropped the pages.

**Fix.** As for [freed-block-overwrites-a-file](freed-block-overwrites-a-file.md).

**Test.** The case `freed_advice` of tests/python/test_same_result.py. It failed with the programs of c4b46dc. It tries advice, guards, protections
and locks on three sizes of block.

**Cost.** The same calls.
