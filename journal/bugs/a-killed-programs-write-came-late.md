# A killed program's write replaced a later one

**Found by** independent testing of writers that are killed.

**How it showed.** A program wrote 1 while its agent was paused, and was killed and reaped. Its successor on another node wrote 2. The block then read 1, in 5 of 22 rounds.

**Cause.** The thread that takes writes from a job's ring could run before the session's thread had noticed the closed socket.

**Fix.** The agent looks at the program's socket just before it sends each part of a write, retries included, and stops vouching for the writes of a program that has ended.
A write that had been sent before the death can still be held up on its way. No check can end that, since a pause may follow any check, and the successor's node knows nothing of the first program.
Such a write is now void within a lease, where it used to last for its whole timeout.

**Test.** `test_killed_writer.py`. `EndedProgram.ItsWriteThatIsOnItsWayReplacesNoLaterOne` is expected to fail.

**Cost.** One `poll` for each message of a write.

**What could end it.** Only the primary sees both writes, so it would have to learn that the first program outlived the second write. These ways were weighed, and none was built.

| way | why not |
|---|---|
| The primary asks the agent again before it applies any write | A second round trip for every write. |
| It refuses a write that was sent before the block's last change, and the agent sends it again if the program lives | A time for each block, which must survive a failover. On a hot block a write would seldom find a gap, and could starve. |
| It holds such a write and asks the agent, with later writes behind it | That is right, and starves nobody. But every write to a hot row takes the second round trip, and a paused agent stops the block for a lease. |
