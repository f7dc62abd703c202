# A copy on a server that was down read as lost

**Found by.** Independent testing of the disks.

**How it showed.** The last copy was on a server that was down, and was draining or had moved to another group. Reads gave `FF_DATA_LOST`, and `sync` advised deleting the region.

**Cause.** The search waited only for the shard's present group, without its draining servers. Files stay behind in both cases.

**Fix.** It waits for every server that is down and not forgotten, just as it asks every one that is up.

**Options.** The map could list each server's past groups. That would give the error sooner in a large cluster, but no more data, for a commit at each move.

**Test.** `DiskFaults.ADrainingServerThatIsDownMayHaveTheLastCopy` and `DiskFaults.AServerThatHasLeftTheGroupMayHaveTheLastCopyUntilItIsForgotten`.

**Cost.** While any server is down, a sealed block that is truly lost times out in place of reading as lost. A retired server should be forgotten.
