# A damaged block that was being added to kept its shard from being rebuilt

**Found by** independent testing of replication. A job added to a damaged block every millisecond, and the backup died. The shard kept one
copy for as long as the adds went on.

**Cause.** To tell damage at the source from damage on the way, a filling backup waited for the same bytes to come twice. Each add changed them.

**Fix** (f4f612f). The source checks each block, and says in the message if it is damaged. The backup's guess is gone, with its growing set of
checksums. Merges use the same message.

**Test.** `SoundCopyWithASpare.IsNotWaitedForWhenItsServerDiesUnderAdds`. All four cases failed on the code before.

**Cost.** A partial update of a block that its primary knows to be damaged, with no sound copy within reach, now gives `FF_CORRUPT`, as one of
a lost block gives `FF_DATA_LOST`. It used to be acknowledged, though nobody could read it. Taking it would outrank the sound copy of a server
that is only paused, and nobody can tell that from a dead one.
