# A test of appends counted on no stall

**Found by.** Independent review of the tests of appends.

**How it showed.** With a stall of 2.1 s put before an append's write, `test_an_append_that_says_timeout_has_added_nothing[3]` got `TIMEOUT` in place of `WRITE_UNKNOWN`.

**Cause.** It picks the read that fails by counting reads, and an append whose term ends reads the header once more. The append's answer was right.

**Fix.** The test gives the append the longest term. Its assertions are unchanged.

**Test.** That test, which now passes with the same stall.

**Cost.** None.
