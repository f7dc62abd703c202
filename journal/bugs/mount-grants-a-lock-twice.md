# Two mounts granted one lock, and a lock's holder mapped old pages

**Found by.** Independent testing of the public interfaces, and of the mount.

**How it showed.** Two nodes opened one DuckDB database, and a committed row was lost with no error. On one mount, Polars read an old Parquet file under `flock`, and an increment was lost. `sendfile` and new mappings also went on giving the bytes of a deleted file, or after a change of credential.

**Cause.** Each mount knew only its own locks. And the kernel maps and splices the pages that it has without asking the mount.

**Fix.** A mount with locks on a file keeps [a claim in the catalog](../locks-between-mounts.md). Before it grants a lock, it has the kernel drop the file's pages. Twice a second it checks the open versions that have pages, and has those dropped that may no longer be read.

**Test.** tests/python/test_mount_cluster_locks.py, and in tests/python/test_frameworks_mounted_parquet.py `test_a_locks_holder_splices_and_maps_no_page_of_an_old_version` and `test_the_kernel_loses_the_pages_of_a_file_that_may_not_be_read`.

**Missed at first.** An unlocking left a claim that another of the mount's threads was just looking at, so another node's lock that didn't wait could fail. One run under ThreadSanitizer showed it. Independent testing of the fix found that the next holder missed what the last had written through another descriptor. The end of an exclusive lock now publishes its process's changes and all additions: `test_the_next_holder_gets_what_was_written_through_another_handle`. It also found that weakening a lock published nothing, that a new file's claim stayed on its first path, and that Python's `filelock` got `ESTALE`, since emptying an empty file made a new version. The three tests after the expected failure in that file show these.

**Cost.** Locks need a controller, and take commits. A locked file's mapped pages are fetched again.

**Left.** The kernel grants a folder's lock without asking the mount, so two nodes can both have one: `test_a_folders_lock_keeps_another_node_out` is expected to fail. If another node renames a file within 2 s of its first publication, a lock from before that may not follow it. A reader without the lock that has the same old version open can bring its pages back for the holder's mapping. A deleted file's pages stay for up to half a second, and for as long as the mount has no agent.
