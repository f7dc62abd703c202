# A new controller answered from a backup

**Found by** independent testing of restores.

**How it showed.** etcd and a controller came back from a backup while the servers were paused. A listing gave the backup's names.

**Cause.** Only commits waited for the roll call.

**Fix.** Every decision on the records waits for it, and so do the controller's permits and leases on names.

**Test.** `OldState.ANewControllerAnswersNothingBeforeItsRollCall`.

**Cost.** After a full stop, listings fail until the servers are heard or forgotten.
