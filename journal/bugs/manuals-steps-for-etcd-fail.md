# The manual's steps for growing and for emptying etcd failed

**Found by.** Independent testing of the operators' tools.

**How it showed.** A lone member that was given only a peer address exited with "cannot listen on TLS". Emptied members exited with "cannot fetch cluster info from peer urls".

**Cause.** The first steps left out the keys and the client address. The second left `ETCD_INITIAL_CLUSTER_STATE=existing` in place.

**Fix.** Both are rewritten. The steps for a restore now say to replace the folders. Copying a backup over them gave no wrong answer in three trials of a local cluster and one of etcd with newer snapshots, but a later server's file stayed, and controllers refused etcd once that server was started.

**Test.** None in CI. The new steps for growing were run on etcd alone, from one plain member to three with TLS, and its key was kept.

**Cost.** None.
