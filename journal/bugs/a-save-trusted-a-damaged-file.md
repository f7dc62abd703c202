# A clean stop left out the blocks of a damaged file

**Found by.** Independent testing of the disks.

**How it showed.** A file was cut short under its server, which then stopped cleanly. With the other disk lost, its blocks were gone, though they had been sound in memory.

**Cause.** The save asked only whether the file existed.

**Fix.** It reads and checks each file, and saves the blocks of any that fails. The size alone would not show a flipped bit.

**Test.** `DisksTest.ACleanStopSavesTheBlocksOfFilesThatHaveBeenDamaged`.

**Cost.** A clean stop takes as long as reading the sealed data that the server has in memory.
