# A seal emptied its region's pin

**Found by.** Independent testing of reads and pins.

**How it showed.** A region that was pinned and then sealed missed in all 512 blocks.

**Cause.** A seal drops what was cached under leases.

**Fix.** The call that seals a pinned region reads it again.

**Test.** `PinsTest.APinOutlastsItsRegionsSeal`.

**Cost.** That read.
