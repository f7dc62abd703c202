# Moving a folder on the mount lost writes and lifted revocations

**Found by.** Independent testing of the clients.

**How it showed.** `mv` of a folder ended with 0. A table in it was then sealed, and had 134 of 800 acknowledged adds. An open file lacked what had been written to it, though its `fsync` and `close` succeeded. A guest with `*` read a revoked file.

**Cause.** Renaming a folder gave `EXDEV`, so `mv` copied each file's published bytes to a new region, and unlinked the old one.

**Fix.** The mount renames each region as it does a single file, and moves the folder's inodes along. It first checks the new names' lengths and that the target is empty, and claims the target, so that `shutil.move` copies nothing after a later error. Each renaming waits out an outage, and replaces no file.

| option | why not |
|---|---|
| Give `EXDEV` only where a copy loses nothing | No client can list revocations, and a write can come between the check and the copy. `shutil.move` copies after any error. |
| Refuse every folder | `mv` of plain files would stop working. |
| One commit for the folder | It needs a new call in the protocol, and a folder may have 262,144 regions. |

**Test.** tests/python/test_mount_moved_folders.py. All of it failed before the fix. The tests that expected `EXDEV` or `EPERM` now check that a table keeps its id and its state.

**Cost.** One commit for each file. A folder's `rename` now succeeds without being atomic, which [the earlier fix](mount-move-drops-a-state.md) had avoided: a program that publishes a folder by renaming it used to get an error, and now others can see it half moved. A failure leaves each file whole under one of the two names.

**What it broke.** Independent testing of this fix found four bugs. Two nodes that renamed their own folders to one new name both succeeded in 27 turns of 80, since the second took the first's claim for an empty folder. A folder now replaces no other: `test_it_takes_no_name_that_another_rename_may_have_claimed`.
The other three were open for a time. Two nodes that move one folder each get a part, a file that is saved during the move stays under the old name, and the parent is locked throughout. The fix stays, since the copy lost acknowledged writes and lifted revocations. [One intent for the folder](folder-was-renamed-file-by-file.md) has since taken its place.
