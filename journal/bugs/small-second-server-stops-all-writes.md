# A small second server stopped the writes of a one-server cluster

**Found by.** Independent testing of the control plane.

**How it showed.** A server of 32 MiB joined one that held 128 MiB. Writes stopped on 182 of 256 shards, `drain` refused to retire it, and stopping it
left no writes at all.

**Cause.** `copies` became 2 for good when any second server joined.

**Fix.** It rises only once the servers can hold two copies of all that is reserved, which may be after another server joins or regions are deleted.
The controller learns what is reserved from its store, and the commit checks again, since a region may have been admitted meanwhile. Until then only
the first server's room counts, `status` names the problem, and the small server may be drained or stopped.

**Test.** `ASecondCopyWaitsForAServerThatCanHoldIt` in tests/controller/promised_room_test.cpp, and `ASecondCopyThatIsWithheldIsAProblem` in
tests/control/room_status_test.cpp. Both failed with the new conditions disabled. The second check, at the commit, has no test.

**Cost.** Such a cluster keeps one copy, as it had before.

**What failed.** At first `status` counted all 256 shards as short of room, and said that their writes wait. The rerun of the original case showed it.
