# `sendfile` gave old bytes of a writable region

**Found by.** Independent testing of the mount.

**How it showed.** A second `sendfile` from one descriptor missed an acknowledged write.

**Cause.** It reads through the kernel's cache, and doesn't ask the mount for a page that is there.

**Fix.** A page of an unsealed region is refused with `EINVAL` if /proc shows that its caller is in `sendfile` or `splice`. Dropping the page after the reply was rejected: the mount isn't told when the call ends, so the next one could come first.

**Test.** `test_sendfile_gives_no_old_bytes_of_a_writable_region`, in tests/python/test_mount_faults.py.

**Cost.** Each fault on such a region reads a file in /proc.

**Missed at first.** `copy_file_range` splices too: see `test_copy_file_range_keeps_no_pages_of_one`, in tests/python/test_mount_tables.py.

**Left.** The mount can't refuse a page that a mapping has brought in, or a caller that it may not trace. Those get the page as it was when first touched since the file's last opening.

No fix is possible while such a region can be mapped. A mapping and `sendfile` of one descriptor use the same page, and for a page that is there the kernel sends no request. So the page would have to go before each write returns, on any node. Every writer would then wait for every mount that has touched the page, and for its kernel, even a stopped one. `test_nor_does_it_once_a_mapping_has_touched_them` is expected to fail.
