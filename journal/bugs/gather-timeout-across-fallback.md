# No test held a gather to one timeout across its fallback to blocks

**Found by.** A review of the tests.

**How it showed.** It did not: the code was right.

**Cause.** The test was never written.

**Fix.** None was needed.

**Test.** `AGatherHasOneTimeoutAcrossItsFallbackToBlocks` in tests/client/timeouts_test.cpp plays an agent that skips the rows late, and then says
nothing. It takes the least of up to three times, since a busy machine can only add to one.

**Cost.** None.
