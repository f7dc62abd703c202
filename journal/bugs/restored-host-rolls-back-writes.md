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

**Left.** If two hosts are restored together with etcd, old bytes are served until a newer server is heard. `OldState.TwoServersThatAreRestoredWithEtcdServeNothingOld` shows it, as an expected failure.

**Why no fix keeps every promise.** Take a cluster of three servers that is stopped and backed up, and two histories from there.

1. It stays stopped. Server 2's host dies. At time T the rest is started, either from its own disks or from images of them.
2. It is started, takes a write, and is stopped. Server 2 stays off. At T the rest is started from the same images.

From T on, every running process has the same disk, the same clock and the same messages in both, since only server 2 knows of the write. So they act alike. In the first history a controller, etcd and two servers are up, so the guarantees
require that reads succeed, with the backup's bytes. In the second those bytes are stale. A rule that refuses the second refuses the first.

| idea | why it is no way out |
|---|---|
| Wait for every server after a full stop | It is the refusal of the first history: one dead host of a hundred keeps a cluster down until an operator acts. |
| Notice that a file is a copy, by its inode or times | An image of a disk keeps those. For copied files it refuses a restore that is meant, if one host is dead, which `ABackupThatHasGoneOnIsRefusedOnceANewerServerReturns` makes. |
| The age of the save, or a boot id | Both histories have the same. |
| Ask the agents | Those that went on are down too. One that is running follows no restored map. |
| A counter that no restore sets back, as in a TPM or an outside service | It would tell them apart, but the cluster has none. A member of etcd or a controller that is not restored is such a witness, and is believed. |

**Since then** controllers [wait for every holder](../forgetting.md), and that test passes.
