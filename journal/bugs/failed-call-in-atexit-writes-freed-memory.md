# A failed call in an atexit handler changed the program's memory

**Found by.** Independent testing of the client library.

**How it showed.** The second of two error messages landed in a buffer that `malloc` had since given to the program.

**Cause.** The last error was a `thread_local std::string`, which `exit` destroys before it runs handlers.

**Fix.** The thread's state is one object that outlasts its destructors: see call-at-thread-exit-gets-anothers-block.md.

**Test.** `CallsAtExitTouchNoMemoryThatTheProgramWasGiven` in tests/client/thread_end_test.cpp. It fails with the library of dae699d.

**Cost.** None.
