# A merge on the old copy replaced sound blocks with damaged ones

**Found by.** Independent testing of the change that lets the old copy merge (08dcd58).

**How it showed.** A bit flipped in a new backup's seeded blocks, and the primary was killed early in the move. The blocks gave `FF_CORRUPT` for good, though the old backup had the same writes.

**Cause.** A seed raises a block's epoch and changes nothing else. The old copy pulled that higher version, and took its damaged bytes with it. Only a mend knew that the same sequence and checksum mean the same bytes.

**Fix.** A server that is sent a damaged block, and has sound bytes of that sequence and checksum, takes the version and keeps its bytes. Keeping its old version too would let an unfinished write on another base outrank it.

**Test.** `Mending.AnOldCopyThatMergesKeepsItsSoundBytesOfTheSameWrite` failed without it.

**Cost.** None.

**The model** had neither seeds nor this merge, and now has both. It has no damage, so it could not have found this. For the same reason it also holds if a seed drops the doubtful mark, so that is not among the rules that it takes out.
