# A growing table lost its pin

**Found by.** Independent testing of reads and pins.

**How it showed.** A job's only region, pinned at 700, 750 and 800 of 1,000 blocks, got `FF_FULL` at the third pin and lost the one that it had.

**Cause.** The new pin looked for room in the table of pinned blocks while the old one still had its place there.

**Fix.** The room is checked as if the old pin had gone, before it ends. The new one begins once it has been released.

**Test.** `PinsTest.ATableCanBePinnedEachTimeThatItHasGrown`.

**Cost.** None.
