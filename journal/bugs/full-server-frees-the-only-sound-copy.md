# A nearly full server freed a copy that the primary might need

**Found by.** Review of the code, and then reproduced in the simulator.

**How it showed.** A paused backup is replaced, and its replacement dies. The old backup resumes during the next fill, and frees its blocks. The fill then comes to a damaged block on the primary.

**Cause.** A primary let a leaving server go if it knew of no damage, and only a fill's end shows that there is none. A nearly full server doesn't wait for that, since other fills may need its room. No server waited if the shard had no backup.

**Fix.** A primary with no full backup and no bases checks all of the shard's blocks before it lets a server go.

**Test.** `LeavingCopy.OnAFullServerIsNotFreedForBlocksThatNobodyHasChecked`, which fails without the check.

**Cost.** The room is free later, by the time to check the shard at 32 blocks each 50 µs, and a heartbeat.
