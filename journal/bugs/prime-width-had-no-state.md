# A table whose width was a prime above 1,024 could have no optimizer's state

**Found by.** A review of the limits that the manual had gained.

**How it showed.** `Adagrad` and `Adam` refused a 16-bit table of 1,031 or 2,039 columns.

**Cause.** An extent's states must fill whole blocks of one length, so that they lie in their rows' shard. For such a width only blocks of 128 or 256 bytes do.

**Fix.** Those states have one column of padding. No such state could be stored before, and every other width keeps its layout, so the format is the same.

**Test.** `test_a_large_prime_width_has_a_state_too`, and `StateLayout.EveryWidthHasOneAndOnlyLargePrimesArePadded`.

**Cost.** 4 or 8 bytes for each such row.
