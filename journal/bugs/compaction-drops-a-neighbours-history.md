# A restarted controller dropped another program's history

**Found by.** Independent testing with a shared etcd.

**How it showed.** Another program put a key and deleted it. After a controller's restart, that revision was compacted within 20 s.

**Cause.** A controller counted other programs' writes only from its own first commit on.

**Fix.** Before its first compaction it reads the head at etcd's oldest revision. If the revision has since gained on the cluster's commits, the history has another's write, and it waits an hour. Counting from etcd's very first revision was rejected: one write, long ago, would then stop compaction for an hour after every restart.

**Test.** `EtcdNeighbourTest.ANewControllerKeepsTheHistoryOfAProgramThatHasNoKeyLeft`.

**Cost.** About 20 reads, once in a controller's life.
