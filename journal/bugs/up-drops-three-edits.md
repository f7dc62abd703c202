# `cluster up` undid edits of `secret_file`, `directory` and `jitter_us`

**Found by.** Independent testing of the operator's tools.

**How it showed.** After `down`, an edit and `up`, the cluster file was back as it had been. The cluster ran with a secret that its operator believed retired. With saved data moved to another
`directory`, every server started empty. With that key added to a running cluster's file, `down` found no daemon, and succeeded.

**Cause.** `up` writes the file anew from a plan, and copies the last file's settings to it one by one. The fix for other edits had missed these three.

**Fix.** The secret's file and the jitter are kept. Another `directory` can't be: programs look for the agents beside the cluster file, and etcd's data is there. So every command on a local cluster refuses it,
and says how to move the whole folder. A file that was written by hand may still have one.

**Test.** `test_up_keeps_an_edited_secret_file_and_jitter` and `test_a_local_cluster_refuses_another_directory`.

**Cost.** None.
