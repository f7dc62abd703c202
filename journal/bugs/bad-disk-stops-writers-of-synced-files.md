# One bad disk stops the mount's writers of synced files

**Found by.** Independent testing of the replacing of synced regions.

**How it showed.** With a bad disk on one server of three, `echo line >> file` was still waiting after 60 s, if the file had ever been synced. Release 0.3.0 took 0.1 s. The old version stays whole.

**Cause.** The replacement fails as a sync does, and the mount waits out that error as an outage. A server whose disk fails remains a keeper until it is drained.

**Fix.** A server reports a disk that has refused a request, or held one for ten leases, and the map then says so. `Keepers` ranks such disks last, and leaves the group if that has too few sound ones. A `sync` counts a disk's failures only once the map knows of them and has found no other disk.

**Test.** `Disks.AnotherStandsInForOneThatIsFullFailingOrHungUntilThatHasCaughtUp` and `test_one_bad_disk_of_three_stops_no_replacement`.

**Cost.** Two maps for each spell of failures. Others copy the failing disk's files meanwhile, oldest first, and a `sync` waits for that as it does after a server's death. With two servers there is no other disk, so `sync` still fails there, with the cause.

**What was weighed.** A disk that is no keeper writes nothing, so nothing would show that it has been mended. A small probe passes on a disk that is nearly full, and the map would go back and forth. So the failing disk keeps trying its real share. Letting the controller alone choose the stand-in was dropped too: servers free files by the map, and must agree with it.
