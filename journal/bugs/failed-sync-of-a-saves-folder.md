# No test reached a failed sync of a save's folder

**Found by.** The developers, who had written it down as a limit.

**How it showed.** It did not: the code that freezes a server whose file may be in place had never run in a test.

**Cause.** No limit or permission makes `fsync` fail on a folder alone.

**Fix.** The test program has an `fsync` of its own, and runs a real server on one of its threads, in a real cluster. The server behaved as
documented.

**Test.** `Saving.AServerWhoseFileMayBeInPlaceTakesNoMoreWrites`. It fails if the server goes on serving.

**Cost.** None.
