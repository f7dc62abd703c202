# One controller with an old mark let a backup of etcd in

**Found by.** Independent testing of the control plane.

**How it showed.** A controller was down while etcd was backed up, a grant was revoked and the backup was restored. The two others refused it. The
third accepted it, and the revoked tenant read again.

**Cause.** Controllers never compared marks. Reading showed a second hole: a mark only counted commits, so those that had refused would accept the
backup once it had more commits than they had seen.

**Fix.** Controllers ask each other for their marks before they use etcd, and then every lease. The head lists each controller's last commit, and a
mark names its author. That author refuses the backup, so its entry there never reaches the mark (fa4eb13).

**Test.** `OldMarks.AControllerThatMissedACommitAsksTheOthers` and `ABackupIsRefusedEvenAfterItHasMoreCommits`. It fails with the fix's lines
reverted.

**Cost.** A controller's start waits 1.5 s for each other one that hangs. Each makes one admin call a lease to each other.

## While every controller that saw the commit is down

The backup was then believed, unless the lost commits had changed the map or a server had blocks of a lost region. A new tenant, a grant, a seal or a name could go unseen.

**Fix.** Servers are witnesses too. A controller sends its mark to three of them before it answers its caller, and to the rest at their next heartbeats. They report the latest in each heartbeat,
and save it.

**Test.** `OldMarks.ServersRememberACommitThatChangedNoMap`. The two older tests now first restart the servers empty, so that they still show what the controllers' marks do alone.

**Cost.** Three small messages for each commit, one for each other server and heartbeat while commits go on, and about 25 bytes in a heartbeat.

**Not chosen.** Waiting for the absent controllers would end the promise that one is enough.

**Left.** A controller that has just started answers lookups from the backup until the first heartbeat, though it commits nothing. If no server keeps its memory or its save, no witness is left.

**Since then** a new controller [answers nothing before its roll call](a-new-controller-answered-from-a-backup.md).
