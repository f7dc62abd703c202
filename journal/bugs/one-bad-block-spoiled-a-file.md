# One damaged block made a whole file useless to other servers

**Found by.** Independent testing of the disks.

**How it showed.** Each of a segment's three files had a bit flipped in another block. Blocks with two sound copies read as `FF_DATA_LOST`, and no file was mended.

**Cause.** A server said that it had no copy unless its whole file was sound.

**Fix.** Damaged files are sent too, and `Patchwork` takes each block from any copy in which it passes its checksum. That includes files that are cut short or have lost their heads, if one copy has a sound head.

**Test.** `DiskFaults.ASegmentIsPutTogetherFromFilesThatAreAllDamaged` and `DiskFaults.AFileThatIsCutShortOrHasNoHeadStillGivesItsBlocks`.

**Cost.** A segment that is beyond mending crosses the network at each try, so the tries rest for a second after each round.
