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

**Left.** While every controller that saw the lost commit is down, the backup is believed. Waiting for them would end the promise that one controller
is enough.
