# A gather in an atexit handler crashed

**Found by.** Independent testing of the client library.

**How it showed.** A program that had gathered rows did so again at exit, and died of `SIGSEGV`.

**Cause.** A gather's arrays were a `thread_local` that had been destroyed.

**Fix.** The thread's state is one object that outlasts its destructors: see call-at-thread-exit-gets-anothers-block.md.

**Test.** `CallsAtExitTouchNoMemoryThatTheProgramWasGiven` in tests/client/thread_end_test.cpp. It fails with the library of dae699d.

**Cost.** None.
