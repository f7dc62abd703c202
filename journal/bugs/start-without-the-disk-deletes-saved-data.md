# A start without the disks lost sound saved data

**Found by.** Independent testing of the operators' tools.

**How it showed.** Two servers started once with empty folders, and their shards were reset. Started again with their disks, each loaded its file,
joined as gone, and deleted it. After a first fix the files were kept as `server-N.data.unused`, but the blocks still read as lost.

**Cause.** A reset forgot who had held the shard, so nothing could tell whether a file that turned up later was current.

**Fix.** The map keeps a shard's *eras*: for each reset, the last full copies' incarnations and the regions that may have been written (src/controller/eras.cpp).
A server looks through its folder while an era is missing, and sends the blocks of a matching file to the primaries (src/runtime/server/salvager.cpp). They take only
those that they lack, as writes. When all are back the era goes, and unwritten blocks read as zeros again. `cluster up` waits for the blocks.

The hard case is the usual one: the servers are stopped, the disks are mounted over what they saved meanwhile, and the shards are reset a second time. A write from
between the resets is then missing too, and its block must not come back with the older value. So the map notes a region before its first write in a reset shard.
Those regions' blocks in that shard stay lost until the file from between is found as well.

**Wrong guess.** With three servers the test still lost blocks. Balancing had moved sound shards to the two empty servers, whose saves the disks then hid.
While data is missing, load alone now moves no such shard to two servers that came empty.

**Test.** tests/control/missing_disks_test.cpp. Its first test was the expected failure `OldState.DataThatTheClusterWentOnWithoutIsKept`.

**Cost.** After a reset, the first write of each older region in each such shard waits for a new map, and so needs a controller. A map has a byte more for each
shard, and about 30 for each missing era. Blocks come back 128 at a time, outside the link's scheduler, and read as lost until they have.

**Not chosen.** Refusing to start on an empty folder: it looks just like a new disk, on which an id must be able to start. Undoing the reset: one new
region or write in the shard would rule that out. Noting single blocks in the map: a region's rewrite would take a map for each.

**The copy that went first.** Independent testing then stopped both servers, started one without its disk and the other with a dead one. Only the later one's save counted.
A gone copy now stays listed while the shard's primary is down, and that primary commits nothing until the map has it up again. `ShardTest.AGoneCopysSaveCountsUntilTheOtherIsUpAgain`, and for the primary `TrustedSave.OfABackupThatWentWhileItsPrimaryWasSilentKeepsWritesOut`.
That alone did not mend the case. The first guess was that the servers had been suspected one map apart, so a base now counts too if its primary has had no backup since.
Two runs of three still failed: a controller that hears no server suspects none. So the primary must also be heard.

**Left.** If the map had the other copy up with a new backup in between, nothing says that it took no write, so only its own save counts.
