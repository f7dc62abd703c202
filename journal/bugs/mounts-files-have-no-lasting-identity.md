# A file on the mount has no identity that lasts

**Found by.** Independent testing of the clients. Both bugs are open.

| how it shows | cause | why it stays |
|---|---|---|
| After another node's renaming, a second process gets an exclusive lock by the new name. | Locks go by a name's identity, which follows only this mount's renamings. | Following the version's id would take the identity from those who have since opened a successor under the old name. It needs the catalog's lineage, which no job is told. |
| sqlite3 and vim find that `stat` and a writer's `fstat` differ. | Each version and each draft has an inode number of its own. | One number for all would hide a replacement from `tail -F`, whose descriptor keeps the old version. |

**Tests.** `test_so_it_does_through_another_nodes_renaming` and `test_a_name_and_its_writer_have_one_inode_number` are expected to fail. No fix has been built.
