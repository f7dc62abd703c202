# A sound copy with every acknowledged write was refused

**Found by** independent testing of replication, and then by the simulator with flips on one server only and no crashes, where 9 of 5,000 seeds ended with a damaged block.

**How it showed.** One bit flipped in a primary while the block had an unfinished write, and no server lost its memory. The block gave `FF_CORRUPT` for good if the
sound copy was on a filling backup that was then replaced, or on a replaced backup that restarted. With no change of the map, it did so if a write was just finishing.

**Cause.** A primary takes another version only from a server that is known to have every acknowledged write. That was known only of full copies, and was not saved.
In the last case the sound copy came on the bulk lane, a patch and its answer passed it on the other, and the primary never asked again.

**Fix.** A `Coverage` for each shard, which is saved, also has how far a fill got. A block's own version counts too: any copy with a version of an epoch that has ended has
all that was acknowledged in it. A copy that comes too late is asked for again. A server that leaves a shard waits for its fill even if it never was a full copy.

A read now also waits, and does not give `FF_CORRUPT`, while one of the shard's servers that might have a sound copy is down.

Review found two more of the kind. A block that is settled again gets a new epoch, so its backup's copy of the same bytes was refused: the checksum now tells.
And a backup kept a damaged, unfinished write because it outranked the primary's block.

**Test.** `DamageUnderAWrite.*` and `DamagedReadOfTwoServers.WaitsWhileTheBackupIsDown` in the simulator. All seven failed before. Counting versions and fills left
2 of those 5,000 seeds failing, which showed the race between the lanes. With all of it, none of 16,000 did.

**Cost.** Up to 21 bytes for each shard in a saved file. A replaced filling backup holds its room until the next fill ends, unless it is nearly full.

**Left.** A block that is damaged before its only write has reached a second server has no sound copy, and gave `FF_CORRUPT` until [a later fix](unfinished-write-discards-the-sound-copy.md).
