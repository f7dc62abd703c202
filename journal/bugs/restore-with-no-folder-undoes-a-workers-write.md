# A restore undid a worker's write if the agent had lost its folder and its memory

**Found by** a review of [the fix for new containers](a-new-container-deleted-private-regions.md), which had caused it.

**How it showed.** A worker wrote a private region after a backup, and ended. After the restore the agent started with a new `/dev/shm` and an empty folder, and the parent read the backup's bytes. So it did if the backup was copied over the old files, which keeps their inodes.

**Cause.** Regions were deleted only on evidence of a restore, and an empty folder has none.

**Fix.** After a full stop the regions stay only on proof that nothing was undone: the agent's record in `/dev/shm`, or else its very folder. Each start registers a random token, and leaves it in the folder before it serves, with the time of change of a second file. No program can set that time, so no copy has it.

**Test.** `OldState.ARestoreShowsAProgramNoOldBytesIfItsAgentHasLostBothRecords` and `NorIfItsFolderWasCopiedOverInPlace`, which both failed before. The random histories and `spec/restores.pml` have the empty folder again, each with a planted bug.

**Cost.** A full stop with no restore deletes a node's private regions if its agent loses both. That can't be helped: every file, every record and the idle parent's memory are then the same as after a restore. `chown -R` counts as a loss of the folder. A start syncs two more small files.

**Left.** A file system that is rolled back under running programs keeps every time of change. With a new `/dev/shm` too, nothing but the program's own last map shows the restore.

**Not chosen.** A FIFO that programs keep open would be a record in memory that any container can reach through the folder. But each tenant could drain or fill it.
