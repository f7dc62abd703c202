# A clean stop of the agent left a write in doubt

**Found by.** Independent testing of the protocol.

**How it showed.** A write waited for a server that stalled for 1.5 s. The agent was restarted cleanly, and the write gave `FF_WRITE_UNKNOWN`.

**Cause.** The stop waited 500 ms. By reading, a request that was taken but not yet counted also looked like none.

**Fix.** The stop waits for the demand thread's next turn, and then for writes until they end, for 60 s at most. Jobs with no write held up are served
meanwhile, or one job's long timeout would fail them all. Reads still get 500 ms, since the next agent can make them.

**Test.** `ACleanStopWaitsForAWriteThatAServerHoldsUp`, in tests/client/job_lives_test.cpp. It fails on the commit before 626f8f8.

**Cost.** A stop beside a stalled server takes as long as the write. `cluster stop` kills an agent after 10 s. One more counter for each write.
