# Moving a checkpoint's folder on the mount deleted its optimizer's state

**Found by.** Independent testing of the mount.

**How it showed.** `mv epoch-1 best` ended with 0, and Adam then started afresh from that checkpoint.

**Cause.** Renaming a folder gave `EXDEV`, so `mv` copied each table's bytes and unlinked it, and its state went with it.

**Fix.** A folder that holds a table with a state gives `EPERM`, and the mount says to move its files, which keeps their states. Renaming them one by one in the mount was rejected, since programs take a `rename` that succeeds for an atomic one.

**Later.** [Renaming each file](moved-folder-was-copied.md) took the place of this refusal.

**Test.** `test_a_table_whose_folder_is_moved_is_not_parted_from_its_state`, in tests/python/test_mount_tables.py.

**Cost.** One or two listings for a folder's rename.
