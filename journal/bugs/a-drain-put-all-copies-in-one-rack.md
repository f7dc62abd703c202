# A drain put every copy in one rack, unseen

**Found by.** Independent testing of the disks.

**How it showed.** One of two racks was drained, and the other lost power. 494 of 1,024 sampled blocks were lost, though `status` had shown nothing degraded.

**Cause.** `drain` checked only room, and `status` left draining servers out when it counted racks.

**Fix.** `drain` refuses to leave one rack, or one host, unless it is given `--together`. `status` counts such shards as degraded for as long as the drained servers are up.

**Test.** `DrainTest.PutsAllCopiesInOneRackOnlyIfToldToAndStatusThenCountsThem`.

**Cost.** Such a drain needs one more word.
