# The first hints after an agent's long absence give `FF_OK`

**Found by.** Independent testing of the client library, as a lead from reading. It is **not fixed**.

**How it shows.** `ff_hint` is to give `FF_UNAVAILABLE` once the agent has been gone for as long as a read would wait. A process that made no call
during the absence gets `FF_OK` for one more timeout. The hints are dropped, as any may be.

**Cause.** The absence is counted from the process's first failed try to connect. Nothing tells it when the agent ended.

**Why it was left.** The agent could write the time into shared memory at each heartbeat. But that dates the end of the start that this process last
used, and others may have run since. An idle process that woke during a later, short restart would get an error at once, and `ff_peek` reports in the
same way to a pager, for which that is fatal. A time in a file would cover all starts, but by the wall clock, whose steps would do the same harm.
Neither was built.

**Test.** `TheFirstHintAfterALongAbsenceSaysThatTheAgentHasGone` in tests/client/timeouts_test.cpp is an expected failure.
