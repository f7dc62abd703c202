# `rm` in a folder that another node had moved emptied its successor

**Found by.** Independent testing of the mount.

**How it showed.** A shell worked in `data`. Another node renamed that, and renamed a new dataset to `data`. `rm ./*` deleted the new files.

**Cause.** The mount knew a folder only by its path.

**Fix.** A folder's inode keeps the id of the region that `mkdir` made for it, and each request in the folder checks that this is still in its place. A folder that names only imply has its first and last file for that. If none is there, the request gives `ENOENT` or `ESTALE`, and a lookup of the path gets a new inode.

Following the folder to its new name was rejected, since the catalog can't say where an id is, nor whether a file went with its folder or alone. Taking deleted files as no evidence would fail when the old folder is removed after the swap.

**Test.** `test_a_program_in_a_folder_never_works_in_its_successor`, in tests/python/test_mount_moved_folders.py.

**Cost.** One more cached opening for each request in a folder: a `stat` took 35 to 58 µs against 36 to 52, on a busy machine. A program that works in an implied folder gets `ESTALE` if other nodes remove both of those files between two of its calls.

**Left.** The check and the change are two steps, so a swap between them still meets that one call.
