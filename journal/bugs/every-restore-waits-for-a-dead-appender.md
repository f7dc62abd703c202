# Every restore of a checkpoint waited 15 s for a dead appender

**Found by.** Independent testing, with a checker of recorded histories.

**How it showed.** Each restore took 15 s under a timeout of 2 s.

**Cause.** A snapshot copied the table's header with its claims, and nobody could end one in a sealed copy.

**Fix.** The header's comment begins with its region's id, and means nothing in any other. That covers `get` and `put`, and deep copies, too.

**Test.** `test_a_copy_inherits_no_claim`.

**Cost.** None.
