# A node's disk that was rolled back undid private writes

**Found by.** A review of the cases that were filed as assumptions.

**How it showed.** A worker wrote a private region and ended. Every host's disk was then rolled back, and the agent got a new `/dev/shm`. The idle program read the region's old bytes, with no error.

**Cause.** After a full stop, a folder that looked untouched vouched for the node's private regions. A file system that is rolled back gives the very same files.

**Fix.** Only the agent's record in shared memory vouches for them. Without it they are deleted, and their programs get `FF_NOT_FOUND`.

Keeping the regions of jobs that never had a second process was weighed. The catalog would have to hold the doubt until each creator returns, and workers can join by a token before that. It was not built.

**Test.** `OldState.ARestoreShowsAProgramNoOldBytesIfItsFileSystemWasRolledBack`, which was an expected failure. The random histories and `restores.pml` now roll folders back.

**Cost.** An agent that gets a new `/dev/shm` during a stop of the whole cluster deletes its programs' private and unpublished regions, even with no restore. Rolling restarts keep them.
