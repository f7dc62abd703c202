# Writes to a mapping on the mount were lost or came late

**Found by.** Independent testing of the mount.

**How it showed.** Workers read shards into one `numpy.memmap`, every call succeeded, and up to a third of the array was zeros. An unlocking or a renaming published none of a mapping's changes. Other nodes read old bytes just after `munmap`.

**Cause.** The kernel drops pinned pages, hands dirty ones over only when it likes, and lets no error reach `munmap`.

**Fix.** A file that is open to read and write can't be mapped. [The journal](../mappings-on-the-mount.md) has the other designs.

**Test.** tests/python/test_mount_mappings.py.

**Cost.** Programs that write through mappings no longer work on the mount.
