# Unpublished regions piled up under faults

**Found by** independent testing of the catalog under load. The causes were found by reading.

**How it showed.** After controllers had failed, private and unpublished regions that nobody had any more stayed, and kept their room.

**Cause.** There were two. After one failed deletion, every later one joined a queue, which one thread worked off at a commit for each region, while many jobs went on filling it. That thread's other duties waited too.
And nothing of a job was swept while any of its processes was creating a region, which in a busy job is always.

**Fix.** A call deletes up to 512 regions of the queue, and jobs delete their own again as soon as one has succeeded. A sweep waits only for the creations that began before the region was first seen.

**Test.** `NodeClaims.AStopDoesNotWaitForTheRestOfABacklog` and `NodeClaims.AJobThatIsAlwaysCreatingKeepsNothingThatItsProcessesHaveLeft`.

**Cost.** None.
