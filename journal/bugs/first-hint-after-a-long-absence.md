# The first hint after an agent's long absence gave `FF_OK`

**Found by.** Independent testing of the client library, as a lead from reading.

**How it showed.** `ff_hint` is to give `FF_UNAVAILABLE` once the agent has been gone for as long as a read would wait. A program that made no call during the absence got `FF_OK` for one more timeout.

**Cause.** It counted from the process's first failed try to connect.

**Fix.** Every start of a node's agent sets the time of one file, `agent-N.pulse`, four times a second. A hint that finds no agent also counts from that time. A stamp in shared memory would not do:
an idle process has only its own agent's, and others may have come and gone since.

That alone ended an idle program with a mapping at its next fault, since the pager took a failed hint as fatal. It now leaves that to the read, which waits in full.

**Test.** `TimeoutsTest.TheFirstHintAfterALongAbsenceSaysThatTheAgentHasGone`, which was an expected failure, and `ButNotIfAnotherAgentHasJustBeenThere`.
`MappingTest.WaitsInFullForAnAgentThatWentWhileItWasIdle` fails without the change to the pager.

**Cost.** One sleeping thread in each agent, and four changes a second to an inode. A pause just before the agent's end counts as absence.
Then a hint can fail early, though no read or write does.
