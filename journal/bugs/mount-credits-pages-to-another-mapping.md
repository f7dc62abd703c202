# A mapping's close published nothing

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** A program changed a `numpy.memmap` and closed it. Readers got the old bytes for as long as another program had the file mapped.

**Cause.** The kernel writes a page through the handle of any mapping, and only that handle's close published.

**Fix.** Mapped changes count as those of every opening that can read and write.

**Test.** `test_a_mappings_close_publishes_while_a_later_mapping_lasts`, in tests/python/test_mount_writers.py.

**Cost.** Such an opener's close publishes what others have written through mappings, even if it has changed nothing.

**Since then.** [Writable mappings are refused](../mappings-on-the-mount.md), so the code and the tests for them have gone.
