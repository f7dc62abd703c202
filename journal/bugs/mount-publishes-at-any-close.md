# A child's or a shell's close published half of a file

**Found by.** Independent testing of the mount.

**How it showed.** `subprocess.run(["true"])` published what its parent had written so far. During `command > file` other nodes read an empty file, and a refused command left it empty.

**Cause.** The kernel reports the closing of every descriptor, and each published.

**Fix.** A close publishes if its process has written through that handle, which the lock owner tells. Truncations, creations and mapped pages have no owner. They are published unless /proc shows that the opener still has the file open for writing, and either the file is empty or another process closes it. The handle's release publishes what is left.

Putting every empty file off until the release was tried. The kernel doesn't wait for a release, so another node then read the old bytes after `: > file`, 100 times of 100.

**Test.** The first three tests, in tests/python/test_mount_writers.py. `test_a_shells_refused_rewrite_leaves_the_old_version`, in tests/python/test_mount_faults.py.

**Cost.** Closing an empty file reads the opener's descriptors in /proc. A caller outside the mount's PID namespace can't be seen there, so its first close publishes the empty file.

**Left.** Polars' `write_parquet` opens the file with `O_TRUNC`, closes its only descriptor, and opens it again, as strace shows. Those are the very calls of a program that means to empty the file, and the manual promises to publish that. Putting the earlier version back after the refusal would undo a confirmed change that readers may have seen. So a refused rewrite by Polars leaves an empty file, as on a local disk. `test_a_refused_rewrite_like_polars_does_no_worse_than_a_local_disk` compares the two.

Putting that first publication off doesn't help either. Until the second opening, which may never come, the calls are those of `open(path, "w").close()`, after which a reader on any node must find the file empty. And a program that empties a file on purpose, and is later refused room, must not get the old bytes back.
