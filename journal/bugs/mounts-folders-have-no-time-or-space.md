# The mount's folders kept their time, and had no free space

**Found by.** Independent testing of the clients.

**How it showed.** Python missed a module that had just been written there. `df` showed 0 bytes free.

**Cause.** A folder's time was when the mount first saw it, and libfuse answered `statfs` with zeros.

**Fix.** The mount's own changes set the time. The free space is that of `$TMPDIR`, through which every file passes.

**Test.** tests/python/test_mount_attributes.py.

**Cost.** None.

**Still open.** Other nodes' changes leave the time alone. The catalog has no record of a folder, so each `stat` would have to list it, and under `--allow-other` so would each part of every path.
The free space ignores the cluster and the quota, for which no job can ask. Both have tests that are expected to fail.
