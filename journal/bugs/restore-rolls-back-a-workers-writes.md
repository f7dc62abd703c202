# After a restore, a process read a region as it was before another had written it

**Found by.** Independent testing of [the fix for a program's own writes](restore-rolls-back-a-programs-memory.md), three times.

**How it showed.** A parent that was idle from a backup to its restore read the backup's bytes, though its worker had written the region. So did a new worker, and anyone with a region that had been published since.
The other way round, a late worker that had written nothing deleted a region with its parent's new writes, if it was the first to reach a restarted agent.

**Cause.** The only evidence was each handle's term. It tells when that process last attached, and not whether anyone wrote.

**Fix.** A registration lists the node's hidden regions, which are the only ones that a backup can have had hidden. Before the first write to one, or its publishing, the agent appends its term to a file in `/dev/shm`. That is in no backup, and lasts until the host restarts, as programs do at most.
An agent that finds a lost term there refuses the region to all, and deletes it. It keeps that verdict, so a second restore changes nothing.

A handle with a lost term is still refused. Its region is deleted only if the notes don't know it, as after an agent of release 0.2.1.

**Test.** `OldState.ARestoreShowsAProgramNoOldBytesOfWhatItsWorkerWrote`, which was an expected failure, `NorDoesANewWorkerThatIsTheFirstToAsk`, `NorOfARegionThatItHasPublishedSince` and `NorIfItIsTheFirstToComeBackToTheNextAgent`. `WhatWasWrittenBeforeTheBackupStays` guards the other side.

**Cost.** Each write looks in a table that is empty unless the job has outlived an agent. The file grows by 24 bytes for each such region and start. A refused owner's region that is whole stays until that process ends.

**Caused by the fix.** Review showed that each erased cluster left its files, and that they had no bound. `cluster down --erase` now deletes them, unless a process holds a lock on a roll: an erase may be the first step of a restore.
It can't see a process whose roll an earlier restore has replaced. A start cuts a file of over 131,072 records to the newest 65,536, and those of regions that are still hidden. Dropping all others would be wrong, since a backup brings a deleted region back.
The tests are `OldState.TheNotesOfWritesGoWithTheClusterUnlessAProgramLivesOn` and the two after it.

**Not chosen.**

| option | why not |
|---|---|
| A page that a job's processes share | A worker that joins by token has none, and old libraries would not use it. |
| Notes in the roll's file, which the idle process has open | A restore that overwrites files in place, or rolls a disk back, takes them too. |
| Refusing every hidden region after a restore | Nothing shows an idle process or its agent that there was one. |

**Left.** If `/dev/shm` is emptied too, only the handles' terms remain: the expected failure `OldState.ARestoreShowsAProgramNoOldBytesIfSharedMemoryWasEmptied`. The writer has ended and all else has gone back, so nothing that the agent can reach knows of the write.

That was ended later, by [turning the burden of proof round](../restores-and-programs.md).
