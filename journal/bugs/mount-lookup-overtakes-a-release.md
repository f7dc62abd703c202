# What a mapping had written was read as zeros after its program had ended

**Found by.** Independent testing of the mount.

**How it showed.** After `torch.from_file(shared=True)` had filled 64 MiB and ended, the same mount read zeros.

**Cause.** It closes the descriptor first, so only the release publishes, and the kernel doesn't wait for that.

**Fix.** Releases are noted as they are read from the kernel, and a lookup waits for those of its file (src/mount/releases.h).

**Test.** `test_a_mapping_that_outlives_its_descriptor_is_read_once_it_ends`, in tests/python/test_mount_writers.py.

**Cost.** Each request takes a shared lock. Other nodes still get the version before until the publication ends, unless the writer calls `msync`.

## Other nodes: still open

**What `munmap` waits for.** Only the writing of pages that are still dirty. With the mount stopped by `SIGSTOP`, it waited if a page was dirty, and returned at once after a `syncfs` had written that page back.
The kernel may do that at any time, and the mount causes it when it drops pages to keep within `--local`. So the mount alone could end the lag only by publishing at every write-back, and none says whether the program has finished.

| option | outcome |
|---|---|
| Publish before answering each write-back | [Built and undone](../limits-of-files-that-stay.md): 64 MiB took 12 s. |
| If the opener has no descriptor left, hold each answer for 20 ms, and publish unless another write-back has come | Built and undone. It ended the lag in four cases of four, where all four had lagged, and 64 MiB took 1.06 s against 0.71. But while a program filled 32 MiB under `--local 16M`, another node read 28 half-written versions in 31 looks, against none. With `--local 1G` one `syncfs` was enough. A half-written checkpoint that replaces a whole one is worse than an old one. |
| Refuse in time | A store to a mapped page asks nobody, and a fault doesn't say that it is for writing. So the mount could only refuse every page after the last close, and `torch.from_file` would end with `SIGBUS`. |
| Have opens elsewhere wait | Not built. The last close would have to mark the name in the catalog, for as long as the mapping lasts, and every open on every node would have to ask that mount whether its release has come. Nodes have no such call. While that node is down, readers would wait for bytes that exist only in its `$TMPDIR`. It was the one way left, and it can't pass the test either: see below. |

**Why nothing passes the test.** It kills the writer's agent, unmaps, and reads on another node before that agent is back. The new bytes have then never left the writer's machine, so no mark and no call can bring them.
A mark could only turn the old bytes into a timeout, and a `munmap` that waited would hang the test. The mark has a further cost: `mmap` sends no request, so at a `close` the mount can't know whether a mapping is left.
Every close of a file that was opened to read and write would set it, its release would take another commit to clear it, and a node that died in between would make a published file unreadable. This was reasoned from the code, and not built.

**Test.** `test_another_node_reads_what_was_unmapped_before` is expected to fail.
