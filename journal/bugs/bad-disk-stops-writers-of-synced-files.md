# One bad disk stops the mount's writers of synced files

**Found by.** Independent testing of the replacing of synced regions.

**How it showed.** With a bad disk on one server of three, `echo line >> file` was still waiting after 60 s, if the file had ever been synced. Release 0.3.0 took 0.1 s. The old version stays whole.

**Cause.** The replacement fails as a sync does, and the mount waits out that error as an outage. A server whose disk fails remains a keeper until it is drained.

**Fix.** It is still open. Another server's disk should stand in for one that fails.

**Test.** `test_one_bad_disk_of_three_stops_no_replacement` is expected to fail.

**Cost.** None.
