# A late save could not end its shard's loss

**Found by.** Independent testing of the operator's tools.

**How it showed.** Five of eight servers started without their disks, and got them back as the manual says. Between 5 and 17 extents of 256 stayed `FF_DATA_LOST`, and shards stayed in `lost_shards`.

**Cause.** A save leaves out what its server's files have. By the time it was given back, the server had handed some files to the shard's new keepers. The save then counted as damaged, so its era never ended, which also barred the blocks of earlier eras.

**Fix.** The salvager asks every server for a segment that its own folder lacks. If that stays unsure, it tries again at its next look. If no server has it, it tries again when the servers change or the region is deleted.

**Options.** Sparing the files that a save needs was weighed. It fails when the files are put back, and handed over, before the save is.

**Test.** `DisksTest.ALateSaveEndsItsShardsLossThoughItsFilesHaveGoneToOtherServers`.

**Cost.** Those segments cross the network once more.
