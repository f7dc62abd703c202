# A deleted roll cost an attached job its private regions

**Found by.** Independent testing of the controllers and the catalog.

**How it showed.** The empty file `agent-0.roll` was deleted under a running agent. One failed create then deleted all private regions of a job that
was still attached.

**Cause.** Jobs signed a new file, and the agent tested the old one.

**Fix.** A region's record says which file its process signed, with the machine's boot id and the process's id and PID namespace. A free lock counts
only on that very file. If it is gone, the process has ended only if the machine has restarted or its id is gone. An agent that can't see the process
keeps the region.

**Test.** `ACreateThatFailsAfterTheRollIsDeletedCostsItsJobNothing` and `AMissingRollIsNoSignThatAnIdleProgramHasEnded`, in
tests/client/job_lives_test.cpp. Both fail on the commit before 626f8f8.

**Cost.** With the roll deleted and the process in another PID namespace, a region whose process ends while no agent runs, or before it comes back,
must be deleted by hand.

**Replaced versions** went in the same way, since holds named no process. [They now do](idle-program-pins-other-tenants-versions.md), and the same rule applies. A process
has a random number for each membership, by which the next agent knows that it has come back. Its id would not do, since one process may have several jobs.
`ClaimsTest.AnIdleReaderKeepsItsVersionWhenTheRollIsLost` was an expected failure. `/proc/locks` shows locks on deleted files too, but a read of it can skip some.
