# One refused block kept the others of its batch from being read

**Found by** independent testing of replication. Two of four servers were lost, and batches of updates filled the rest. A backup refused some
new blocks, and two thirds of the old blocks then could not be read.

**Cause.** A batch's blocks shared one commit, and all stayed doubtful until its last was copied. Later commits waited for the whole of it too.
One backup that was cut off had the same effect on the blocks of the others.

**Fix** (f4f612f). A block leaves a commit once it is copied, the commit's sharers have confirmed, and it has left its own earlier commit. Only
the write's answer waits for all. A block may now be written again before that answer, so it is offered for caching only if its version is
still the write's.

**Test.** `RefusedBlock.LeavesTheOthersOfItsBatchInUse`, which failed on the code before.

**Cost.** 24 more bytes for each block of a commit. The speed was not measured.
