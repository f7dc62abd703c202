# A child's close emptied a file whose opening thread had ended

**Found by.** Independent testing of the mount.

**How it showed.** Readers got an empty file before its writer's close.

**Cause.** The mount looked for the opener's descriptors under the thread's id, and took a missing thread for a closed file.

**Fix.** It notes the process when the file is opened.

**Test.** `test_a_childs_close_publishes_nothing_once_the_opening_thread_has_ended`, in tests/python/test_mount_writers.py.

**Cost.** An open for writing reads one file in /proc.
