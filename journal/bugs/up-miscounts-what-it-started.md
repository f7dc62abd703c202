# `cluster up` miscounted the daemons that it started

**Found by.** CI, once, under TSan on a crowded machine.

**How it showed.** `LocalTest.AStopThatWasCutShortIsMadeWhole` was told of 3 daemons, not 4.

**Cause.** By reading: a server that had been signalled, but had not yet taken the signal, counted as running. It ended a moment later, and was started with the rest.

**Fix.** The count is of processes that are new afterwards.

**Test.** That test, unchanged. It shows the race only by chance.

**Cost.** None.
