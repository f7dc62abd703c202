# A host that came back from a backup rolled back writes

**Found by.** Independent testing of the operators' tools.

**How it showed.** The host with the lone etcd, the controller's mark and one server's saved data was restored, and started first. Reads gave
overwritten bytes, and the other server's newer file was deleted.

**Cause.** One server's saved data vouched for etcd, though it came from the same backup. The maps then outran the absent server's, which was the only
evidence that it had.

**Fix.** Three layers (fa4eb13). With a lone etcd, saved data vouches only from two hosts, or two servers if all share one. The map records the epoch
at which each incarnation joined, and a heartbeat that of the data that it holds: if the data joined later than the map knows, etcd is refused,
however far it has gone on. And a file that the map did not take is set aside, not deleted.

**Test.** `OldState.OneServersSavedDataDoesNotVouchForALoneEtcd` and `ABackupThatHasGoneOnIsRefusedOnceANewerServerReturns`. It fails with the fix's
lines reverted.

**Cost.** Availability. After a full stop, a cluster with a lone etcd and two servers waits for both. If one is dead for good its id must be started
empty, as `status` says.

**Options.** The epoch of joining alone would serve old bytes until the newer server returned. Waiting for every server lets one dead host of a
hundred block a start. A restored host can't be told from a restarted one whose peer is dead, so some wait is the price of any full fix.

**Left.** If two hosts are restored together with etcd, old bytes are served until a newer server is heard. All that is running then is exactly what ran after a clean stop at the time of the backup,
with the third server dead, and that must serve. So no rule can tell the two apart. `OldState.TwoServersThatAreRestoredWithEtcdServeNothingOld` shows it, as an expected failure.
