# A program whose first thread had ended never found its agent

**Found by.** Independent testing of the client library.

**How it showed.** After `pthread_exit` in `main` and a restart of the agent, every call gave `FF_UNAVAILABLE`.

**Cause.** A socket's address holds 107 bytes, so its folder was named through `/proc/self/fd`. That is empty once the first thread has ended.

**Fix.** A path that fits is used as it is, which also needs no `/proc`. A longer one goes through `/proc/thread-self`. The same file took a failed
`poll` for a timeout, and `poll` always fails under a limit of no open files. It now peeks at the socket in that case.

**Test.** `AThreadAttachesAfterTheFirstHasEnded` and `CallsWorkUnderALimitOfNoOpenFiles` in tests/client/odd_process_test.cpp. Both fail with the
library of dae699d.

**Cost.** None.
