# An agent in a new container deleted private regions

**Found by** independent testing of deployments in containers.

**How it showed.** After a clean full stop, an agent with a new `/dev/shm` had a live program's private region deleted. With a controller that ran through the backup,
and an agent that went back to its first container, a restore gave the program old bytes instead.

**Cause.** The agent's record in `/dev/shm` was the only witness. A missing one counted as a restore, and an old one as proof that there was none.

**Fix.** Regions are deleted only on evidence. Each process shows the next agent the last map of the one before, from the memory that they shared. For processes that have no such map,
the agent's record still counts, and so does its folder, if it is a copy or knows of a later start than the catalog. The second call of a registration served only the old rule, and is gone.
The processes' word alone was rejected: it misses the writes of a worker that has ended. Those were still missed if a restore found the agent with neither its folder nor its record,
which [a later fix](restore-with-no-folder-undoes-a-workers-write.md) ended.

**Test.** `OldState.APrivateRegionOutlivesTheLossOfSharedMemoryInAFullStop`, `OldState.AProgramShowsARestoreThatNothingElseOnItsHostDoes`, `spec/restores.pml`, and the random histories, which again combine a controller that runs on with a return to old memory.

**Cost.** The job protocol's version is 5.
