# `ff_stats` miscounted gathered ranges

**Found by.** Independent testing of the client library.

**How it showed.** 1,000 neighbouring rows counted as 63 reads, and 1,000 that span blocks as 2,001.

**Cause.** Reads were counted where they were made: after neighbours had been joined and ranges cut, and again if a gather fell back to blocks or
started over.

**Fix.** A gather counts its ranges once, at its end. Its misses are still counted as blocks or pieces, but never as more than its ranges.

**Test.** `ARangeIsOneReadWhereverItLies` in tests/client/counts_test.cpp. It fails with the library of dae699d.

**Cost.** None.
