# Before Linux 6.8, many open files slowed paging under `run`

What the fix below left open was ended later, and that fix replaced: see [fence](../fence.md).

**Found by.** Independent testing of `fairfetch run`, before the fault was released.

**How it showed.** With 900 open files, paging took 9 to 22 times as long as with few. In 0.2.0 they made no difference.

**Cause.** [The look for direct reads](direct-read-is-lost-before-linux-6.8.md) read each descriptor's link, and opened, read and closed its `fdinfo`, for every batch.

**Fix.** The evictor keeps the `fdinfo` open in its own table. Each read of it tells of whichever file has that number now, so no answer is remembered. If the read fails or shows a direct file, the full look follows.

**Test.** `test_old_kernels_look_up_no_open_file_for_each_batch`, in tests/python/test_same_result.py, counted 212 links for each file before the fix. `direct_reads_by_an_old_number` guards against a stale answer.

**Cost.** Part of the slowdown stays, since each batch still lists the descriptors and makes a call for each. Seconds to write 48 MiB and read it twice, with `UFFDIO_MOVE` refused, in single runs on a busy machine:

| `--local` | few files | 900, before | 900, after |
|---|---|---|---|
| 8M | 0.9 | 18.0 | 5.1 |
| 32M, from which batches are full | 0.5 | 3.0 | 1.6 |

Each kept `fdinfo` holds a page of kernel memory. Descriptors from 2048 up, or within 64 of the process's limit, take the full look.

**Left.** The case `reads_in_eviction` of that test counts the calls that remain, and is an expected failure.

| not chosen | why |
|---|---|
| Remember the answer | A direct `open`, `dup2` or `fcntl` changes it unseen, and a read is then lost. |
| `pidfd_getfd` and `fcntl` | Closing the copy flushes the file on NFS and FUSE, and containers refuse the call. |
