# A newcomer took the room of a job that had yet to come back

**Found by.** Independent testing of the client library.

**How it showed.** After an agent's restart, another tenant's job got cache that it had been refused before. The older job could then not reach its
private data.

**Cause.** The roll held only locks, so a new agent didn't know what absent jobs had.

**Fix.** The agent writes a record for each attached process, which locks its record's byte. The next agent keeps the cache and the place of each that
is still locked, and hands them over when it returns. The records are in a file that programs are not given.

**Test.** `AnAbsentJobsRoomIsKeptUntilItEnds`, in tests/client/job_lives_test.cpp. It fails on the commit before 626f8f8.

**Cost.** One unsynced write for each attach and detach. Room for buffers is not kept.
