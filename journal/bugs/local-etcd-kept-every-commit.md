# A local cluster's etcd grew with every commit

**Found by** a long run that made and deleted 561,600 files, which took etcd from 112 to 1,169 MiB with an empty catalog.

**Cause.** etcd 3.4 keeps its Raft entries in memory until it takes a snapshot, by default after 100,000. Compaction frees none of them.

**Fix.** `cluster up` starts it with `--snapshot-count=10000`, as the manual's set-up for several hosts does.

**Test.** `EtcdMemory.ALocalOneTakesASnapshotAfterTenThousandCommits`.

**Cost.** A member that is more than 5,000 commits behind a snapshot is sent the whole database.
