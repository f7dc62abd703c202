# After an open had raced with a rename, a thread read unpublished bytes

**Found by.** Independent testing of the mount.

**How it showed.** An open for writing gave `ESTALE`. That thread's later opens for reading got other writers' drafts.

**Cause.** An open that is sent back is noted under its inode's path, which a lookup of the version's other name had changed. Only that thread's next open for writing removed the note.

**Fix.** It is noted under all the inode's paths. A thread's notes end with its next open of a draft, or after a minute. After a failed lookup, which the kernel may repeat, they lead only to a draft that has no changes. A reader that had a note is sent back too.

**Test.** `test_an_open_for_writing_may_race_with_lookups_of_the_files_other_name`, in tests/python/test_mount_writers.py.

**Cost.** None.
