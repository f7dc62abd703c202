# With etcd 350 ms away, no change succeeded

**Found by** independent testing of deployments.

**How it showed.** `put` and `store` failed after 17 to 20 s.

**Cause.** The wait for etcd began at 300 ms, and grew after a failure. Each commit that succeeded set it back. A change needs an announcement and then its own commit, so the second always timed out. The three exchanges also outlasted [a try](busy-controller-fails-changes-early.md).

**Fix.** The wait is at least twice what the last answer took, of a read or, for a commit, of either kind.

**Test.** `SlowEtcd.IsNotGivenUpOnAgainAfterEachCommit`, which failed before.

**Cost.** Just after a slow answer, a member that hangs is left up to 2.4 s later.
