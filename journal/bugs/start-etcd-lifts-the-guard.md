# `cluster start etcd` made a hand-written cluster file pass for a local one

**Found by.** Independent testing of the operators' tools.

**How it showed.** After `cluster start etcd 0` in a deployment's folder, `down --erase` deleted its cluster file, secret and saved data.

**Cause.** etcd's lock file counts as proof of a local cluster, and that command made one without asking for proof.

**Fix.** It asks first.

**Test.** `Folders.NoEtcdIsStartedForAFileThatWasWrittenByHand`. It fails with the fix's lines reverted.

**Cost.** None.
