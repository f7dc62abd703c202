# `shutil.move` of a checkpoint's folder deleted its optimizer's state

**Found by.** Independent testing of the fix for `mv`.

**How it showed.** The move returned, and Adam then started afresh from that checkpoint.

**Cause.** `shutil.move` copies and unlinks after any error of `rename`, so `EPERM` didn't stop it.

**Fix.** The thread whose renaming was refused is also refused, once, when it creates such a table's copy at the destination. So the move raises before it removes anything. Refusing every `unlink` of a trained table was rejected, since `rm -r` of old checkpoints must work.

**Later.** [Renaming each file](moved-folder-was-copied.md) took the place of this refusal.

**Test.** `test_a_table_whose_folder_is_moved_is_not_parted_from_its_state`, in tests/python/test_mount_tables.py.

**Cost.** The failed move leaves copies of the folder's other files. The mount keeps one name for each such table until that name is created.
