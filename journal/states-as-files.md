# Optimizers' states as files on the mount

**Problem.** `mv` of a trained table, or of its folder, to another filesystem ended with 0, and the table's optimizers' states were gone. The kernel gives `EXDEV` without asking the mount.
So the mount sees a read and an `unlink`, just as when a checkpoint is loaded and then removed, and no rule about those two calls can tell the cases apart. `cp -r` and `rsync` made copies without states too.

**Choice.** Whatever a program must carry has to be a file. So the states are `.fairfetch-states/NAME`, in the format that `get` and `put` already had, and they go only when that file goes.

| part | chosen | rejected |
|---|---|---|
| Reading the file | It is made from the states' regions as it is read. | A hidden region made at `open`. A tenant that moves a checkpoint away because it has no room would be refused. |
| Its size | The checksum in the footer always takes four bytes, so `stat` reads no row. | MessagePack's shortest form, with which one size in 65,536 depends on the rows. |
| Unlinking the table alone | The table is renamed to the file's path, and stands for the file there. | Refusing: `rm -r` then fails whenever it comes to the table first, and so does every program that unlinks a table. Copying the states to a plain file, which was built first: see below. |
| Copying in | When the second of the two files gets its name, and the checksum fits, the states are made and the plain file is removed. | Leaving two plain files. Nothing is lost then, but an optimizer starts afresh beside its own saved states. |
| Renaming the file | The new name gets a copy, and the table keeps its states. | Taking them away. A program that moves each entry of a folder in turn would end a running trainer's states. |

A file that is written to the mount has no padding, and a state must lie in its table's layout. So the table is written once more, with the layout from the footer. Its states are published first, which nobody can find until the table has its name.
The table then replaces only the version that it was copied from. A crash in between leaves the two plain files.

**What failed.** The first form copied the states at `unlink`, on the guess that a program which removes a folder comes to `.fairfetch-states` first. Python 3.13's `rmtree` unlinks a folder's files before it enters any subfolder.
So every old checkpoint would have been copied before it was removed, and a tenant with no room could not remove one. The copy also lacked the table's revocations. A renaming needs no room, and takes them along.

A table that is rewritten with the same bytes, as by a second `cp -r`, lost the states that had just arrived. The mount now holds the old table's file open through the replacement, and offers it to the new one.
And what an unlinked table had left made `get` refuse the folder once a new table of that name was trained. The new states now take its place, in `get` as on the mount.

The file could at first never be opened for writing. A `cp -r` of a later checkpoint over an earlier one failed there, went on to replace the table, and left a copy with no states. It is now sealed if its table and its states are, and is then replaced like any file.
A writable table's stays closed to writers, or the same `cp` would end a running trainer's states and then fail on the table.

**Cost.** One more listing for each `unlink` and each replacement, and up to three more lookups for each file that is published or renamed. A folder with a trained table takes three listings. Every other took two, until the catalog's listing said which names have states.
`rm TABLE` frees no room until the file of states is removed too, so `rm FOLDER/*` no longer empties a folder with trained tables.

**Left.** If there is no room to make the states of a table that has been copied in, the mount says so in its own output, and they stay a plain file. Renaming the table away and back tries again.
A table whose path has over 782 bytes leaves no room for that of its file, so it can't be unlinked until it has a shorter one.

**Tests.** tests/python/test_torch_mount_states.py trains on after each kind of copy, and compares the rows with those of a table that never moved. Ten of its first twelve cases failed before.
