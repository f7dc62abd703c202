# Damage that nobody reads goes unnoticed

**Found by.** Review of [recorded loads with damage](recorded-loads-with-damage-give-corrupt.md).

**How it showed.** A bit flips in a backup's copy, and `status` shows no degraded shard. The primary is lost, and the block gives `FF_CORRUPT`.

**Cause.** A copy is checked only when it is read, loaded or moved.

**Fix.** None, and none was tried. Checking all memory in the background is a new feature, and would only shorten the time: a bit can flip just after its check. The manual now says when blocks are checked.

**Test.** The expected failure `SecondLoss.IsSafeOnceNothingIsDegradedAfterDamageThatNobodyReads`.

**Cost.** None.

**Since then.** A [scrubber](../scrubbing.md) checks every copy.
