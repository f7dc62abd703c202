# A creation that was refused anyway freed absent nodes' versions

**Found by.** Independent testing of the catalog's fixes.

**How it showed.** While an agent was down, a job asked for 1 TiB in a cluster of 256 MiB, and got `FF_FULL`. The absent node's program then got `FF_NOT_FOUND` for its open version.

**Cause.** Doubted versions were given up one by one, until the region fitted or none was left.

**Fix.** The call itself is tried with the room of all doubted versions taken as free, and then with each put back in turn. Only those that it can't do without are given up.
A first fix compared sums with the quota and the cluster's room, and so missed every other reason for a refusal, such as one server's room or a count of regions.

**Test.** `VanishedNodeTest.ItsVersionIsNotGivenUpForARegionThatWouldNotFitAnyway` and `NorForOneThatItsServerHasNoRoomFor`, which failed with the first fix.

**Cost.** One trial for each doubted version, when a call is refused its room.

**Since then.** Doubted versions [no longer give way](absent-agents-version-is-freed.md), so this code and its tests are gone.
