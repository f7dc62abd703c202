# Files that had been closed took half of the mount's handles

**Found by.** Independent testing of the mount.

**How it showed.** After one program had read 2,100 files, another got `ENFILE` at its 2,049th, for a minute.

**Cause.** `ff_open_cached` keeps 2,048 idle versions, and gave none up when an opening met the limit.

**Fix.** It then closes all that are idle, and tries again. Those that a lookup has just found are still kept, for up to a second.

**Test.** `test_files_are_found_while_the_mount_has_all_the_regions_open_that_it_may`, in tests/python/test_mount_faults.py.

**Cost.** That one opening waits for the closes. Not measured.
