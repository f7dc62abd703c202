# A write whose wait had failed could be sent later

**Found by.** The developers, by reading.

**How it showed.** It was not seen. `ff_wait` could give `FF_LIMIT` and keep the ticket, and a later call then sent the write.

**Cause.** Each call first moved the thread to a new agent, which can fail for want of a channel. A batch that ran out of memory also left its writes
under way without saying so.

**Fix.** A poll or a wait leaves the move to the ticket, which ends if that fails. A batch waits for its writes after any exception.

**Test.** `AWriteWhoseWaitFailedIsNotSentLater` in tests/client/timeouts_test.cpp. It was not run without the fix. The lack of memory has no test.

**Cost.** None.
