# `cluster down` ended with 0 and did nothing once cluster.toml was gone

**Found by.** Independent testing of deployments.

**How it showed.** A cleaner of old files took the cluster file of a running cluster. `down` said nothing, and nothing was saved.

**Cause.** It took a missing file for a missing cluster.

**Fix.** It fails if daemons run in the folder, and says how to stop them. Without the file it can't ask them how their saves went.

**Test.** `test_down_fails_if_running_daemons_have_lost_their_cluster_file`.

**Cost.** None.
