# The first hint after an agent's long absence gives `FF_OK`

**Found by.** Independent testing of the client library, as a lead from reading.

**How it shows.** `ff_hint` is to give `FF_UNAVAILABLE` once the agent has been gone for as long as a read would wait. It counts from the process's
first failed try to connect, so a program that made no call during the absence gets `FF_OK` for one more timeout.

**Why it is open.** The agent could stamp the memory that it shares with the time. But an idle process has only its own agent's memory, and others may have come and
gone since. It would then fail a hint during a short restart, and a pager ends its process on that. `FF_OK` for a hint that is dropped does no such harm.

**Test.** `TimeoutsTest.TheFirstHintAfterALongAbsenceSaysThatTheAgentHasGone` is an expected failure.
