# A thread whose first call came from a destructor kept its channel

**Found by.** Independent testing of the client library.

**How it showed.** After 5,120 such threads, one at a time, every new thread got `FF_LIMIT`.

**Cause.** A `thread_local` that is made after the others have been destroyed is never destroyed.

**Fix.** The thread's state is one object that outlasts its destructors: see call-at-thread-exit-gets-anothers-block.md. A key has the same gap, only
later: the C library stops after four rounds, so a state that begins in the last ones is never freed. A thread that would get number 256, or a
multiple, therefore first asks the kernel which owners are gone, and ends their states. That also covers a program that has used up all keys.

**Test.** `AFirstCallFromADestructorKeepsNoChannel` and `CallsFromTheLastRoundOfDestructorsKeepFewChannels` in tests/client/thread_end_test.cpp. Both
fail with the library of dae699d.

**Cost.** Such a thread makes one system call for each living thread. Up to 255 forgotten channels may wait for it.
