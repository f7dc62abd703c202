# SQLite refused a second write on the mount, and vim couldn't save in place

**Found by.** Independent testing of the mount. It was a known issue.

**How it showed.** `stat` of a name and `fstat` of its writer gave two inode numbers, so both programs took their file for moved.

**Cause.** A draft showed the number of its own inode, and each version another.

**Fix.** A draft shows the number of the version that it starts from. What it publishes while it is open to read and write keeps that number. One number for all versions of a file was rejected, since `tail -F` would then never open the next.

**Test.** `test_a_name_and_its_writer_have_one_inode_number` and `test_sqlite_commits_again_and_again_and_keeps_another_node_out_meanwhile`, in tests/python/test_mount_writers.py.

**Cost.** None measured.
