# A ticket that was polled late timed out on a healthy cluster

**Found by.** Independent testing of the client library.

**How it showed.** A read of a hinted block was first polled after the timeout, and gave `FF_TIMEOUT` in 32 tries of 40.

**Cause.** Such a read only watches the cache. Once the block had left it, the first poll sent the request, with a deadline that was already past.

**Fix.** The deadline starts when the request is sent. A ticket that goes to the next agent gets back the time that its thread was away: see
stopped-program-loses-its-mapping.md.

**Test.** `AThreadThatComesBackLateLooksAgainBeforeItGivesUp` and `ATicketThatIsPolledLateReachesTheNextAgent` in tests/client/timeouts_test.cpp fail
with the library of dae699d. Neither has a read that watches, which needs an agent that spins. The original case does, and 0 of its 8 reads now fail.

**Cost.** None.
