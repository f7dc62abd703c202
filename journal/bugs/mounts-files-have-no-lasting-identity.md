# A file on the mount has no identity that lasts

**Found by.** Independent testing of the clients.

| how it shows | cause | why it stays |
|---|---|---|
| After another node has both replaced and renamed a file, a second process gets an exclusive lock by the new name. | Locks follow a file's name and the ids of the versions that this mount has opened or published, and here both are new. | Only the catalog knows that the two versions are one file's, and no job is told. |
| sqlite3 and vim find that `stat` and a writer's `fstat` differ. | Each version and each draft has an inode number of its own. | One number for all would hide a replacement from `tail -F`, whose descriptor keeps the old version. |

A renaming alone used to have the same effect. Following the version's id has mended that, at a price: while such a lock's file is open, a successor under the old name shares its locks.

**Tests.** `test_a_lock_holds_through_another_nodes_renaming` passes. `test_a_lock_holds_when_another_node_rewrites_and_renames_its_file` and `test_a_name_and_its_writer_have_one_inode_number` are expected to fail.
