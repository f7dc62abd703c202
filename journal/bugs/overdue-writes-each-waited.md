# Writes that were overdue together ended one by one, 50 ms apart

**Found by.** tools/promise_check, on a machine with three times as many busy threads as cores, where an agent stalled for over a second.

**How it showed.** Its check `deadlines` failed. One thread's twelve asynchronous writes, with a timeout of 2 s, gave `FF_WRITE_UNKNOWN` at 3.02 s, 3.07 s, 3.12 s and so on.
With 64 tickets or a batch, that adds over 3 s, where the header allows a lease.

**Cause.** The library gives up a write of a silent agent, and then waits until no server would apply it. If that time had passed, the answer was "now", which it compared with an earlier
reading of the clock. So every write waited for one more period, which began only when its turn came.

**Fix.** It reads the clock afterwards.

**Test.** `UnknownWriteTest.ThatAreOverdueTogetherNeedNoWaitEach`, which counts the tickets that end at their first poll, and judges no time.

**Cost.** None.
