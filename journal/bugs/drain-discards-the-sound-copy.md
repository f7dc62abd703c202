# A drain under adds left both copies of a block damaged

**Found by** independent testing of replication. A shared block's backup had a flipped bit, and its primary was drained while a job added to
it. Both copies ended damaged. Even with no adds the new primary stayed damaged.

**Cause.** The promoted backup was patched unchecked, and mending took only an equal version, which no longer existed. Only the filling
backup was ever mended.

**Fix** (f4f612f). A primary checks a block before it gives it its first version of an epoch, and makes no version from bytes that it knows
to be damaged. It is mended itself, and then replicates the block again. The fill ends only when the bases that are up have answered.

An equal version is not enough: under a stream of adds the old primary is nearly always one unfinished write ahead, or the old backup one
behind. But a server that was a full copy in the damaged version's epoch has every acknowledged write of that block, so its copy differs
only by unfinished ones, and its list of writes tells retries apart. The primary takes it under a new version.

Matching on the stored checksum was proposed, and dropped on paper. A patch over the flipped bit moves that checksum to one that an older
value can have: 5 flips to 4, one is added, and the checksum is that of 4. Mending from that would undo an acknowledged add.

**The same mistake elsewhere.** After a closed link the primary sends whole blocks, and a damaged one replaced the sound backup. Undoing the
unfinished patches is not safe within an epoch, since they may still reach the backup and end on receipts. So a commit keeps its patches, and
the primary applies them to the backup's copy before it sends anything.

**Tests.** `SoundCopyWithASpare.IsTakenBeforeItsDrainEndsUnderAdds` and `SoundBackup.IsNotReplacedAfterItsLinkHasClosed`. All six cases failed
on the code before.

**Cost.** One checksum for each block that is updated after its shard has changed, and one for each read of a writable block while the shard
has bases. Not measured.
