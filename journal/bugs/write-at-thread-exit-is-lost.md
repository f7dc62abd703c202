# A write at a thread's exit was acknowledged and lost

**Found by.** Independent testing of the client library.

**How it showed.** A batch from a pthread key's destructor returned `FF_OK`, and another job did not find a block or two of it.

**Cause.** Two threads shared a cursor, and took the same ticket and buffer.

**Fix.** The thread's state is one object that outlasts its destructors: see call-at-thread-exit-gets-anothers-block.md.

**Test.** `AnEndingThreadSharesNothingWithOneThatStarts` in tests/client/thread_end_test.cpp. It fails with the library of dae699d. The original case
then found all of 531,776 acknowledged writes.

**Cost.** None of its own.
