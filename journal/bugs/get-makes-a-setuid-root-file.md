# `get` by root made another's set-uid file root's

**Found by.** Independent testing of the operators' tools.

**How it showed.** A set-uid file of another user became set-uid root, with a tenant's bytes. A file of mode 640 locked its owner out.

**Cause.** The new file got the old one's mode, but not its owner or group.

**Fix.** It gets both where the user may give them, and never the set-uid, set-gid or sticky bit.

**Test.** `test_get_leaves_a_file_its_owner`, in tests/python/test_copying.py, whose check of the owner fails with the command of c4b46dc.

**Cost.** None. Other hard links keep the old bytes, as with any replacement by renaming.
