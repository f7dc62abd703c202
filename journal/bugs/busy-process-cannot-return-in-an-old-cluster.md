# In an old cluster, a busy process could not return to its agent

**Found by.** Independent testing of the catalog.

**How it showed.** After 65,536 maps and as many openings, a process with 256 regions open got "malformed message" from each new agent, and so did its forked workers.

**Cause.** Release 0.2.1 added a term to each handle that a process asks back. With large numbers, 256 of them no longer fitted the 8 KiB that the agent read.

**Fix.** It reads up to 16 KiB. Smaller calls would not have mended programs that run with the old library. Pages of a listing keep their size, for those programs.

**Test.** `Reattaching.TheLargestCallArrivesWhole`.

**Cost.** None.
