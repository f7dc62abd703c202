# `get` and `put` of a folder dropped optimizers' states

**Found by.** Independent testing of the mount and of `put`.

**How it showed.** After `get /` and `put /`, Adam started afresh, and the old states stayed as useless regions. A copy of a checkpoint's folder had no states at all.

**Cause.** A state is named by its table's id, and must lie in its table's shards. `put` makes a table with another id, and made the state a plain region. With `--seal` it also dropped the table's padding.

**Fix.** `get` writes a table's states to one file that is named after the table, with all their layouts. `put` makes the table and its states hidden, loads them, and names them at one moment, as a snapshot does.
It refuses, before it copies anything, a file of states whose table is missing or has another size. The agent lets a state's creator write it until it is published, since no step can owe it anything by then.

| option | why not |
|---|---|
| Refuse to `get` a trained table | Released programs copy such folders for their weights. |
| Keep `.state/ID.RULE`, and add a list of ids | `get` and `put` of a part of the tree would miss it. |
| Load by `ff_set_states` | It takes no sealed table, and needs the type of the rows. |

**Test.** tests/python/test_torch_folder_copies.py. All of it failed before the fix.

**Cost.** One listing for each 128 files of `get`, and one `stat` for each file. A trained table takes commits of its own.

**Left, and [fixed later](../states-as-files.md).** `mv` from the mount to another filesystem still dropped the states. The kernel gives `EXDEV` without asking the mount, which then sees a read and an `unlink`, just as when a checkpoint is loaded and removed.
An extended attribute can't carry a state, since it has 64 KiB at most.
