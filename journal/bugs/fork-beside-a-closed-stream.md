# Output to a closed stream reached the pager

**Found by.** The developers, looking for the library's [mistake with closed streams](closed-stderr-opens-the-wrong-region.md) elsewhere.

**How it showed.** With stderr closed, one thread printed while another forked.

**Cause.** The socket for the child took descriptor 2.

**Fix.** While it is opened, the closed streams are held by descriptors that can neither be read nor written.

**Test.** The case `forks_beside_closed_stream` of tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** One `open` in each fork.
