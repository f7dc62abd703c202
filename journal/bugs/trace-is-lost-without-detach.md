# A trace was lost unless the program detached

**Found by.** Independent testing of the client library.

**How it showed.** A program that read 200 blocks and returned from `main` left 0 bytes.

**Cause.** Only the recorder's destructor flushed its buffer.

**Fix.** Each line is written at once. A handler at exit would have missed `_exit`, by which Python's workers leave, and kills.

**Test.** `IsWholeHoweverTheProcessEnds` in tests/client/trace_test.cpp. It fails with the library of dae699d.

**Cost.** A system call for each access while tracing, which was not timed. Think times of reads leave it out.
