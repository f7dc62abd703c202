# A killed program's write replaced a later one

**Found by** independent testing of writers that are killed.

**How it showed.** A program wrote 1 while its agent was paused, and was killed and reaped. Its successor on another node wrote 2. The block then read 1, in 5 of 22 rounds.

**Cause.** The thread that takes writes from a job's ring could run before the session's thread had noticed the closed socket.

**Fix.** The agent looks at the program's socket just before it sends each part of a write, retries included, and stops vouching for the writes of a program that has ended.
A write that had been sent before the death can still be held up on its way. No check can end that, since a pause may follow any check, and the successor's node knows nothing of the first program.
Such a write is now void within a lease, where it used to last for its whole timeout.

**Test.** `test_killed_writer.py`. `EndedProgram.ItsWriteThatIsOnItsWayReplacesNoLaterOne` is expected to fail.

**Cost.** One `poll` for each message of a write.
