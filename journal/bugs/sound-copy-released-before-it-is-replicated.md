# A sound copy was freed before the backup had it

**Found by.** Independent testing of mending, under load with bits flipped in one server, and then by a script.

**How it showed.** Both copies of some blocks were damaged. A third server came back with sound ones while the backup was held up, and the primary was then killed.
7,020 of 32,768 acknowledged blocks gave `FF_CORRUPT` for good. 0.2.0 does the same.

**Cause.** The primary released a leaving server as soon as its own blocks were mended, while they were still in line for the backup.

**Fix.** It notes each block that it mends and passes on, and releases no server from that shard until the backup has confirmed them all. The script then loses none.

The notes end with the epoch, as the seeds do. A new backup is filled, and a leaving server waits for that. One that stays asks its primary for what it lacks, and the release doesn't wait for that.

**Test.** `Mending.KeepsTheSoundCopiesUntilTheBackupHasThem`. Without the fix 7,936 of 8,192 blocks stay damaged.

**Cost.** After a mend, a leaving server frees the shard up to a heartbeat after the backup's last answer. The primary keeps a key for each mended block until the next offer or epoch.
