# A mapping undid a truncation by name on the mount

**Found by.** Independent testing of the clients.

**How it showed.** A file was mapped for writing and cut by `os.truncate`. Its old bytes and size came back.

**Cause.** The name led to the version's inode, so the kernel cut that one's pages and kept the draft's.

**Fix.** While the draft may be mapped, the truncation is sent back once with `ESTALE`, as an open for writing is. The kernel then repeats it on the draft's inode.

**Test.** `test_a_mapping_follows_a_truncation_by_name`, in tests/python/test_mount_writers.py.

**Cost.** One more lookup for such a truncation.

**Not chosen.** Having the kernel drop the draft's pages. It would keep the old size until the next `fstat`.
