# A new block that a full backup had refused could not be read

**Found by** the fault simulator, in 26 of 374 seeds with scant room. The documents admitted it.

**Cause.** The primary had applied the block's first write, and could neither finish nor undo it. Reads of a doubtful block wait.

**Fix** (f4f612f). A backup that has missed the patches gives no receipt, so nobody has been told of that write or seen it. Until it is
finished the primary answers that the block is unwritten, or lost if it was. The agent does not cache that answer, and gives it only to reads
that came before the request. Undoing the write was dropped on paper: a whole copy that is still on its way could bring it back.

**Test.** `RefusedBlock.ReadsAsUnwrittenUntilThereIsRoom`, which failed on the code before.

**Cost.** None on other paths.

**After a restart.** The primary knew this only from its own memory. So reads still waited if it had restarted, or had missed a map or the backup's answer.
A full backup has every write that was acknowledged or read. When it turns down a whole block of which it has no version, it now says so, and the primary needs
no memory. Saving the primary's knowledge was dropped on paper: it covers only the restart.

The first design had a hole, seen before it was built. Patches that were held up on a closed link could reach the backup later, find room, and earn the
writer a receipt while the primary still served the block as unwritten. So the backup gives no receipt for that block again, which costs its writes one hop.
`RefusedBlock.CanBeReadAfterItsPrimaryHasRestarted` and `CanBeReadThoughTheRefusalWasLost` fail without the fix. `UnseenBlock.*` has the backup's side.

A backup that is still filling can't say it. If that one has no room, the shard has no second copy, and the guarantees say that such reads wait.
