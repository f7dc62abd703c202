# The write of a program that had ended replaced a later one

**Found by.** Independent testing of the client library.

**How it showed.** An agent was paused. A program hung in `ff_write`, was ended, and ran again on another node, past the old write's timeout. When the agent
resumed, the old bytes replaced the acknowledged ones: in 9 of 128 writes of killed programs, and in all 64 of threads that had ended with a ticket.

**Cause.** Only a thread that waited could give a write up. A request had no deadline, so the agent counted the timeout from when it took it, and raced
the thread that notices a closed socket.

**Fix.** With each write the program stores, by the agent's clock, when it will stop waiting. The agent takes none after that, and sends none with a
later deadline. A thread that is still there, and was itself held up, sends the write again, so a stopped program fails no more often than before.

| option | why not |
|---|---|
| The agent checks the socket before a write | A system call under its lock, and no help for a thread that has ended. Not built. |
| Give a thread's writes up as it ends | No help for a killed process. Not built. |
| Answer `FF_TIMEOUT`, with no second try | A program that is stopped between its request and its doorbell would fail on a sound cluster. Not built. |

Nothing can order such a write before its timeout, since nobody is left to wait for it. If the whole process has ended, [the primary finds that out](a-killed-programs-write-came-late.md) before the write can replace another.

**Test.** `LateWriteTest.OfAThreadThatHasEndedNeverReplacesALaterOne`, which fails every time without the fix. `OfAThreadThatWasAwayIsSentAgain` guards the second try.

**Cost.** One more cache line passes from the program to the agent for each write.
