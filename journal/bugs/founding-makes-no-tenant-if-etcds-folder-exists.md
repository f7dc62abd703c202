# A new local cluster got no tenant if `etcd/` existed

**Found by.** Independent testing of the operators' tools.

**How it showed.** With `etcd/` as a mount point or a link, `up` said Ready, and `put` had no credential.

**Cause.** A cluster counted as new only if that folder was missing.

**Fix.** It is also new if the folder lacks the first member, and no controller has left its mark. So an old cluster whose disk isn't mounted is not new.

**Test.** `test_a_new_cluster_gets_its_tenant_though_etcds_folder_exists`.

**Cost.** None.
