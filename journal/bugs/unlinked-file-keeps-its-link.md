# An unlinked file of the mount still had one link

**Found by.** Independent testing of the clients.

**How it showed.** Three programs locked a file, checked its `st_nlink`, and unlinked it on release. 60 increments under that lock left 31.

**Cause.** The count was a constant.

**Fix.** It is 0 once this mount has unlinked the file or renamed another over it. A draft knows that itself. A file's identity lists the inodes of its opened versions, which are marked, and the kernel is told to drop what it has kept of them.
A lookup that begins later and finds such a version takes the mark off, since another node must have renamed it. Another node's unlink doesn't change the count, and locks don't hold between mounts either.

**Test.** `test_an_unlinked_file_has_no_links` and `test_a_file_that_another_node_has_renamed_keeps_its_link`, in tests/python/test_mount_open_files.py.

**Cost.** One more system call for each version that loses its name.
