# An agent that had lost its file of holds let an open version go

**Found by.** Independent testing of agents' restarts.

**How it showed.** An agent crashed, and started without `agent-N.holds`. A sealed region was replaced before its idle reader came back, and the reader got `FF_NOT_FOUND`.

**Cause.** Only that file told a new agent which versions to ask the roll about.

**Fix.** An agent that finds no holds reads them from the locks on the rolls. That covers each process's first 16 sealed regions, and all of its forked workers'.

If the rolls are lost too, or a process has more, nothing on the host says what is open. The catalog then doubts every region that is older than that start, until the host reboots: once replaced, it stays until [an operator frees it](absent-agents-version-is-freed.md).
No more can be done, since an idle program need never speak.

**Test.** `ClaimsTest.AnIdleReaderKeepsItsVersionWhenTheFileOfHoldsIsLost`. `ClaimsTest.AnIdleReaderKeepsItsVersionWhenTheFilesOfHoldsAndOfTheRollAreLost`, `spec/doubts.pml` and the catalog's random histories.

**Cost.** Two calls of `fcntl` for each lock, at such a start. After a crash that loses the folder, one generation of replaced versions counts as used until then.
