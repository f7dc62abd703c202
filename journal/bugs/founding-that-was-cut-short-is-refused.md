# A cluster that was killed as it was founded refused its own etcd

**Found by.** Independent testing of the operator's tools, once, in a random run.

**How it showed.** The next `cluster up` failed with "etcd holds another cluster".

**Cause.** A controller takes records for its own if two of these match: the secret, a server's address, and its mark. It wrote the mark after the first commit, and a local cluster gets new ports at each start.

**Fix.** It writes the new history's id to the mark before that commit. It draws the id anew for each try, so that a second founding never shares a history with the first.

Having `up` erase such an etcd was rejected, since it can't be sure that nothing is in it. Keeping the old ports could clash with another cluster's.

**Test.** `Folders.UpFinishesAFoundingThatWasCutShort` starts from the files that such a kill leaves. `Folders.TheMarkHasTheHistoryBeforeTheFoundingCommitCanBeSent` tests the order of the two writes.

**Cost.** One more sync at the founding.
