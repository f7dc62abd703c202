# One writer's close wiped what another had confirmed

**Found by.** Independent testing of the mount.

**How it showed.** One appender's `fsync` was refused, a second appended and synced, and the first one's close dropped that line. An appender whose file another node had renamed overwrote its successor.

**Cause.** A refused or outdated draft stayed able to publish beside the name's next one.

**Fix.** A name has one draft. A refused one ends for good, and `rename` no longer publishes it. One with no changes takes the latest version when another writer opens it, or ends with `ESTALE` if the name has lost its file. A draft that has only appends adds them to the latest version when it is published.

**Test.** `test_a_write_past_the_quota_is_refused_and_ends_its_draft`, in tests/python/test_mount_faults.py. The three tests of replacements and renamings elsewhere, in tests/python/test_mount_writers.py.

**Cost.** A failed `fsync` can't be tried again on the same descriptor. Two nodes that publish at the same moment still leave the later one's version, as the manual says.
