# A damaged file of holds was believed

**Found by** looking for [the mistake with a damaged mark](a-damaged-mark-was-believed.md) elsewhere.

**How it showed.** In a test of the file alone, one flipped bit named another region, so the next agent could have let an open version go.

**Cause.** The records of `agent-N.holds` had no checksum.

**Fix.** Each has one, in four bytes that were always 0. A file with a damaged record counts as [missing](lost-file-of-holds-frees-a-version.md), and is begun again.

**Test.** `HoldsFile.AFileWithAFlippedBitIsNotBelievedAndIsBegunAgain`.

**Cost.** None.
