# One bad checksum made a server use none of its saved file

**Found by.** The developers, who had written it down as a limit.

**How it showed.** With one flipped bit in each copy's file, shards were reset, though every block had a sound copy.

**Cause.** A block's name and bytes shared a section. A damaged section could not be skipped, since the block that it hid would have read as
unwritten.

**Fix.** Format 3 keeps the list of blocks apart from their bytes, and writes it at both ends of the file. Each section is taken from whichever copy
is sound. Bytes are judged by their writer's checksum, so a block that is damaged or cut off is restored as damaged, with its version, and the server
mends it from the other copy.

**Test.** `SavedData.AChangedByteCostsOnlyTheBlockThatItIsIn` changes every byte outside the blocks, and
`Saving.DamageInEveryFileLosesNoBlockThatHasASoundCopy` damages both files of a real cluster. The second failed with `FF_CORRUPT` while servers could
not mend yet, and with `FF_DATA_LOST` when a damaged file is discarded as before.

**Cost.** A new format. A save walks the store's index three times, not once.

**Not chosen.** Giving up only the shards with damage still loses a shard that is hit in both files.

**Left.** Files of formats 1 and 2 have no second list. They survive damage to a block's bytes, since the checksum's linearity lets the entry be
checked alone, but are set aside for any other. A read error still stops the start: a copy of the file with zeros for the bad sectors now loads.
