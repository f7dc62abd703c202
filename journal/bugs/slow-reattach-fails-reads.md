# A job with many handles took seconds to come back

**Found by.** Independent testing of the client library.

**How it showed.** With the agent serving again, reads gave `FF_UNAVAILABLE` for 3 to 5 ms a handle: 20 s with 4,000.

**Cause.** Each handle took a call to a controller, and each sealed one a commit.

**Fix.** One call restores 256 handles, and a version that the last start held needs no commit. The reproduction's 2,000 handles come back in 0.06 s.

**Test.** `HandlesAreRestoredManyAtATimeEachWithItsOwnOutcome`, in tests/client/job_lives_test.cpp, checks the outcomes across two calls. It judges no
time, so it passes on the old code too. Only the reproduction shows the delay.

**Cost.** None.
