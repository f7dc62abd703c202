# A new block that a full backup had refused could not be read

**Found by** the fault simulator, in 26 of 374 seeds with scant room. The documents admitted it.

**Cause.** The primary had applied the block's first write, and could neither finish nor undo it. Reads of a doubtful block wait.

**Fix** (f4f612f). A backup that has missed the patches gives no receipt, so nobody has been told of that write or seen it. Until it is
finished the primary answers that the block is unwritten, or lost if it was. The agent does not cache that answer, and gives it only to reads
that came before the request. Undoing the write was dropped on paper: a whole copy that is still on its way could bring it back.

**Test.** `RefusedBlock.ReadsAsUnwrittenUntilThereIsRoom`, which failed on the code before.

**Cost.** None on other paths.

**Left.** The primary must know that nobody else has served the block. Reads still wait for room if the backup's answer was lost with its link,
if the primary has restarted, or if it missed a map in which the shard changed. `RefusedBlock.CanBeReadAfterItsPrimaryHasRestarted` is the expected failure.
