# The notes of writes missed a folder that was named through a link

**Found by** independent testing of [the fix](restore-rolls-back-a-workers-writes.md) that brought the notes, before its release.

**How it showed.** One start of an agent named its folder through a symbolic link, a worker wrote, and the start after a restore used the real path. An idle process then read the backup's bytes of its private region, in 3 runs of 3.

**Cause.** The notes' file is named by a hash of the folder's path, and links were not resolved. So the two starts had two files.

**Fix.** The path is made canonical first.

**Test.** `OldState.TheyAreTheSameThroughALinkToTheFolder`, which fails without it.

**Cost.** None.

**Left.** A folder that is moved, or reached through a bind mount, starts with no notes, as if `/dev/shm` had been emptied. And a region that one restore has rolled back stays refused, though a later restore of a newer backup has it whole. That gives an error, not other bytes, and was seen once.
