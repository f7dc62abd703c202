# A sound cluster is refused under a new secret and new addresses

**Found by** independent testing of [the fix for trying a backup](trying-a-backup-harms-the-live-cluster.md), which caused it.

**How it showed.** After a stop just as the servers were admitted, a start with a new secret and other ports said that etcd holds another cluster: 5 runs of 5, and 0 of 3 before 0f7078a. Nothing is lost. The fix stays, since the bug that it ends destroyed data.

**Cause.** `Provenance::has_a_server_of` compares the save's incarnation with the one that the map names, which never joined.

**Fix.** [The records list their controllers](../whose-records.md), and the servers' saves no longer decide whose they are.
