# An agent that had lost its file of holds let an open version go

**Found by.** Independent testing of agents' restarts.

**How it showed.** An agent crashed, and started without `agent-N.holds`. A sealed region was replaced before its idle reader came back, and the reader got `FF_NOT_FOUND`.

**Cause.** Only that file told a new agent which versions to ask the roll about.

**Fix.** An agent that finds no holds reads them from the locks on the rolls. That covers each process's first 16 sealed regions, and all of its forked workers'.

It does not cover later ones, or a lost roll. For those the catalog would have to doubt every region that is older than the start, until the host reboots. That was not built.

**Test.** `ClaimsTest.AnIdleReaderKeepsItsVersionWhenTheFileOfHoldsIsLost`. `ClaimsTest.SoItDoesWhenTheRollIsLostWithThatFile` is expected to fail.

**Cost.** Two calls of `fcntl` for each lock, at such a start.
