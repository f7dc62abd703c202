# The first hint after an agent's long absence gives `FF_OK`

**Found by.** Independent testing of the client library, as a lead from reading.

**How it shows.** `ff_hint` is to give `FF_UNAVAILABLE` once the agent has been gone for as long as a read would wait. It counts from the process's
first failed try to connect, so a program that made no call during the absence gets `FF_OK` for one more timeout.
