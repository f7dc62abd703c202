# A folder that was made again looked empty

**Found by.** Independent testing of the mount.

**How it showed.** While one of its old files was open, it listed nothing, and creating a file in it gave `ENOENT`.

**Cause.** It got the removed folder's inode, which the kernel holds for dead.

**Fix.** `rmdir` retires the inode.

**Test.** `test_a_folder_is_made_again_while_one_of_its_old_files_is_open`, in tests/python/test_mount_writers.py.

**Cost.** None.
