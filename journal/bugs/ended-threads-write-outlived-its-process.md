# The write of an ended thread replaced writes that followed its process's end

**Found by.** Independent testing of the core.

**How it showed.** A worker's thread started 32 writes and ended, and the worker was killed, while its agent was paused. Another node then wrote those blocks, and all 32 acknowledged writes were replaced. `ff_detach` with tickets pending did the same. A worker that detached within a step stopped all snapshots of its table for as long as its parent lived.

**Cause.** The agent knows a request's process only as its channel's owner. A thread gave its channel back with requests, or an open call, still in it. Those then belonged to nobody, and nobody ever ends.

**Fix.** A channel is given back only when it is quiet. Until then an ended thread's cursor is kept, and looked at whenever another thread starts or ends. After `ff_detach` the agent frees the channel, as it does for a killed process.

**Test.** `ThreadEndTest.AnEndedThreadsWriteReplacesNoneThatFollowsItsProcesssEnd` and `AWorkerThatDetachesWithinAStepHoldsUpNoSnapshot`.

**Cost.** None on any call's path. Such a channel comes back to the job later.
