# A close on the mount waited without limit for full disks

**Found by.** Independent testing of the operator's tools.

**How it showed.** With the servers' disks full, `cp` over a synced file still waited after 200 s, while `put` failed in 0.5 s.

**Cause.** A failing disk gives `FF_UNAVAILABLE`, as an outage does, and the mount waits those out.

**Fix.** The library tells the mount which it was, and a failing disk gives `EIO`. Programs' statuses are unchanged.

**Test.** `test_replacing_a_synced_file_fails_while_the_disks_are_out_of_reach`, in tests/python/test_mount_faults.py.

**Cost.** That file's new bytes are dropped, as after any refused close.
