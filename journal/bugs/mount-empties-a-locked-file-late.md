# A file that was open twice was emptied late

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** After `open(name, "w").close()` in a program that also held the file for a lock, another node got the old bytes in 28 tries of 30.

**Cause.** The other descriptor passed for a shell's duplicate, so only the release published.

**Fix.** A duplicate must have the same mode. If the draft has another opening of that mode, the opener's close publishes.

**Test.** `test_a_file_is_emptied_at_once_by_a_program_that_has_it_open_twice`, in tests/python/test_mount_writers.py.

**Cost.** `command > file` shows an empty file first while another opening of the same mode lasts.
