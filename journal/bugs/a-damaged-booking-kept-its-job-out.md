# A flipped bit in `agent-N.roll` kept a live job from coming back

**Found by.** Reading the code: it was the one state file with no checksum.

**How it showed.** A record's size of cache was changed while the agent was stopped. Every call of that job then gave `FF_INVALID`, "the token does not fit the job".

**Cause.** The next agent believed the record, and held the job's token against it.

**Fix.** Each record has a CRC-32C, in four bytes that were always zero. A damaged one is passed over, and the file then counts as one that may lack processes, so they come back by their tokens. Records of earlier releases have none, and are believed.

**Test.** `JobLivesTest.AJobComesBackThoughItsRecordOnTheRollIsDamaged`.

**Cost.** None.
