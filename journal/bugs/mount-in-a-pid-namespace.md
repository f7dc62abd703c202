# A mount in a container showed unpublished bytes

**Found by.** Independent testing of the mount.

**How it showed.** Readers outside its PID namespace got an empty file while a writer rewrote it.

**Cause.** An open for writing is sent back to look its name up again, and is recognised by its thread's id. That is 0 for all such callers, so readers got the writer's inode.

**Fix.** While such callers rewrite a path, each of their lookups gets an inode of its own, which becomes the draft's only if it is opened for writing. Writers with `O_RDWR` may map the file, and must share its pages, so they still share one inode. A reader that lands on it gets `ESTALE`, and never its bytes. That refusal alone, for all writers, was tried first and failed many opens.

**Test.** `test_callers_outside_its_pid_namespace_meet_whole_versions`, in tests/python/test_mount_faults.py.

**Cost.** One more lookup for each such open, and those readers share no mapped pages.

**Missed at first.** Every opening with `O_RDWR` was sent to the shared inode, and so could give another caller `ESTALE` or the draft's size. Now the first takes an inode of its own, which becomes the shared one: see `test_one_of_them_that_opens_to_read_and_write_disturbs_no_other`.

**A second such opening** must get the first one's inode, or their mappings would not share pages. Only a lookup can give an inode, and a lookup carries nothing that tells it from a reader's. Readers then got `ESTALE` or an unpublished size, by chance.
Now all unknown callers follow the writers from that opening until the last such writer has closed, as on a local disk: `test_readers_follow_several_of_them_that_can_map_a_file_and_get_no_error`. Doing so for every `O_RDWR` opening is simpler, but would show half-written files to readers who never had that problem. Refusing the second opening would fail programs that share a file under locks.

**Since then.** [Writable mappings are refused](../mappings-on-the-mount.md), so no writers share an inode, and no reader follows a rewrite.
