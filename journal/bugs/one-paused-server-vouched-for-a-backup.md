# One paused server vouched for a backup

**Found by** independent testing of restores.

**How it showed.** One server of three was paused through a backup and through later writes. The first host was restored and that server woke. Reads gave the old bytes,
while the server with the new ones was still off.

**Cause.** One holder that still ran as the map named it ended the roll call.

**Fix.** Half of the servers that the map has as up must run on. That only moves the case: servers that were paused since the backup look exactly like servers beside a controller that
has just restarted. To rule it out, every start of a controller would have to wait for every holder, so one dead server would stop all repair. The rest is the stated assumption that a backup is of a stopped cluster.

**Test.** `RollCallTest.OneHolderThatRanOnIsNoWitnessByItself`, and `ONE_IS_PAUSED` in `spec/roll_call.pml`. `RollCallTest.HalfOfTheServersAreTooFewToWitnessThatNoRestoreHappened` is expected to fail.

**Cost.** A controller that starts after more than half of the servers have died unnoticed waits for them, or for `forget`.

**A second attempt.** A controller whose own folder has been put back, as its tripwire shows, no longer counts servers that ran on. It waits for every holder. So a restore of the controllers' hosts is noticed however many servers were paused:
`OldState.AControllerWhoseFolderWasPutBackHearsEveryHolder`, which failed before. Such a controller now waits for a dead holder, or for `forget`, unless another controller replaces that server.

**Why the rest can't be fixed.** Let the controller start with an empty folder, and hear only the paused servers. In one history the other servers have just died, and nothing was restored. In the other they took writes and were switched off, and etcd was restored.
etcd, the controller's disk and every process that it can hear have the same bytes in both. So it acts alike in both, and must either believe the backup, or never replace a server that died while no controller ran.

**A third attempt, which ends it.** That argument assumed that such a controller must replace the dead server, which nothing promises. So one that starts with an empty folder now waits for every holder too, or for `forget`, unless another controller replaces that server.
`OldState.AControllerWhoseFolderIsEmptyHearsEveryHolder` shows it, and the expected failure above is a plain test. Counting only servers that noticed a pause would have missed those that were cut off.
The cost falls on a lone controller that moves because its host has died with a server: that server must be forgotten, as `status` says.
