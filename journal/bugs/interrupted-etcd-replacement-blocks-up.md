# An interrupted replacement of an etcd member blocked every `up`

**Found by.** Independent testing of the operators' tools.

**How it showed.** The command was ended after the new member had started, and before its promotion. Each later `up` waited 60 s for it, and failed.

**Cause.** The member counted as having data, so it was started as it was, and nothing promoted it.

**Fix.** Whoever waits for a member that doesn't answer asks the others to promote it. etcd refuses that until it has caught up.

**Test.** `Folders.AnEtcdMemberThatWasLeftWithoutAVoteGetsIt`. It fails with the fix's lines reverted.

**Cost.** None.
