# A file that was only created emptied another node's

**Found by.** Independent testing of the mount.

**How it showed.** One node opened a new name and wrote nothing, another wrote it, and the first one's close emptied it. And a file made with `O_EXCL`, written and flushed, read as empty on the same mount.

**Cause.** A creation counted as a change. `O_EXCL` publishes an empty version, which lookups preferred to the draft.

**Fix.** A creation is published only if the name is free. The empty version of `O_EXCL` doesn't count as a version before.

**Test.** `test_a_mere_creation_replaces_nothing` and `test_readers_follow_the_writer_of_an_exclusive_new_file`, in tests/python/test_mount_writers.py.

**Cost.** None.
