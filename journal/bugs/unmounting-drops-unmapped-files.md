# Unmounting lost what had been written through mappings

**Found by.** Independent testing of the mount.

**How it showed.** A program unmapped 48 files whose descriptors it had closed, and ended. After SIGTERM to the mount, 19 were zeros for good.

**Cause.** Only a file's release publishes such pages, and the kernel doesn't wait for it. The mount ended with releases still queued.

**Fix.** It first reads the kernel's queue to its end, and finishes the releases that have changes. It gives one up only in an outage, and says so.

**Test.** `test_unmounting_publishes_what_was_unmapped_before`, in tests/python/test_mount_ended_writers.py.

**Cost.** Unmounting takes as long as those publications.

**Left.** Other nodes get the version before until the release has been handled, which is after `munmap` returns. The kernel waits only for the writes of the pages, and marks none of them as the last. Publishing after each would show parts of the file, and copy it once for each MiB. `msync` before the unmapping does wait. `test_another_node_reads_what_was_unmapped_before` is expected to fail.

**Since then.** [Writable mappings are refused](../mappings-on-the-mount.md), so the code and the tests for them have gone.
