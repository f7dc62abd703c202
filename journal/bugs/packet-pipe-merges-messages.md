# A pipe of packets became a stream

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** After any `F_SETFL`, two messages were read as one.

**Cause.** `O_DIRECT` was taken out for every kind of descriptor.

**Fix.** It is taken out only for a regular file or a block device that doesn't have it already.

**Test.** The case `packet_pipe` of tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** None.
