# A creation that was refused anyway freed absent nodes' versions

**Found by.** Independent testing of the catalog's fixes.

**How it showed.** While an agent was down, a job asked for 1 TiB in a cluster of 256 MiB, and got `FF_FULL`. The absent node's program then got `FF_NOT_FOUND` for its open version.

**Cause.** Doubted versions were given up one by one, until the region fitted or none was left.

**Fix.** None is given up unless the region would fit in its quota and in the cluster without all of them. A region that is refused for one server's room, or for a count of regions, can still take them in vain.

**Test.** `VanishedNodeTest.ItsVersionIsNotGivenUpForARegionThatWouldNotFitAnyway`.

**Cost.** None.
