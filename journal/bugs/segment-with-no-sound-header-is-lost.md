# A segment was lost if the header of every copy was damaged

**Found by.** Reading the code.

**How it showed.** With one flipped bit in the first 40 bytes of each copy, or in a block's version, the whole segment read as `FF_DATA_LOST`, though every block passed its own checksum.

**Cause.** One checksum covers the head and all entries, and `Patchwork` needed a copy that passed it.

**Fix.** When a search of the cluster has found no such copy, it makes the head again. The file's name gives all of it but the number of blocks. That comes from the file's size or the old count, and is believed only if padding follows the last entry, since too low a number would make written blocks read as zeros. Each block is taken by any copy's entry and any copy's bytes. Versions have no checksum of their own, so all get one that outranks every write before the seal.

**Test.** `DiskFaults.AHeadThatIsDamagedInEveryFileIsMadeAgain`, `SoIsOneWhoseEntriesAreDamagedInDifferentPlaces` and `ABlockThatIsCutOffAFileWithNoHeadDoesNotReadAsZeros`.

**Cost.** None. A block whose own checksum is destroyed in every copy is still lost, as one whose bytes are: nothing could tell that it is sound.

**What was weighed.** A second head at the end of each file would take a new format and 4 KB more for each file, and would not help the files that exist.
