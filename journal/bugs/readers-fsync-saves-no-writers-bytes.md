# `sync FILE` on the mount didn't save what a writer had written

**Found by.** Independent testing of the clients.

**How it showed.** A program appended to a file and kept it open. `sync FILE` succeeded, the mount was killed, and the bytes were gone.

**Cause.** The `fsync` of a descriptor that only reads synced the version that it had opened, and nothing else.

**Fix.** It finds the file's present name by its identity, publishes that name's changed drafts, and syncs the latest version too. A file that has since taken the old name is left alone.

**Test.** `test_a_readers_fsync_saves_a_writers_bytes` and `test_a_readers_fsync_follows_its_file_to_a_new_name`, in tests/python/test_mount_open_files.py.

**Cost.** Such an `fsync` makes one lookup, so it waits out an outage. Like a writer's own, it publishes a file that is still being written.

**What it broke.** A bystander's `sync FILE` publishes half of a rewrite, whose room can then make the rest fail near the quota. [That is fixed](bystanders-publish-a-part-of-a-file.md).
