# The tickets of ended threads failed later threads

**Found by.** Independent testing of the client library.

**How it showed.** After 64 threads had each started a write and ended, a new thread's first read gave `FF_LIMIT`.

**Cause.** A later thread got the ended one's cursor, tickets and all. A stray poll would also have written to the ended thread's buffer.

**Fix.** A cursor goes with its thread. Its tickets are given up without waiting, and the agent still does what is in the ring. Nobody takes a channel
while a ticket in it is pending. Giving up a write would make its region unsealable for good, though it is about to succeed, so a cursor with writes
to a region that is being loaded stays until they end. A seal looks at those first.

**Test.** `TicketsEndWithTheirThread` and `ASealWaitsForTheWriteOfAnEndedThread` in tests/client/thread_end_test.cpp. Both fail with the library of
dae699d.

**Cost.** None that was measured.

**Passed over.** Waiting for the tickets at the thread's end would hold up a `pthread_join` for a whole timeout in an outage, and would race with
another thread's `ff_detach`.
