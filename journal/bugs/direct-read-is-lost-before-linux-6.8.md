# Before Linux 6.8, a direct read into far pages was lost

**Found by.** Review of the code. It had no test.

**How it showed.** With `UFFDIO_MOVE` refused, as on such a kernel, an `O_DIRECT` read of 8 MiB under a cap of 2 left old bytes in every run.

**Cause.** The annex takes a page that a device is still filling, and `VmPin` doesn't count so short a hold.

**Fix.** Where there are no moves, the evictor protects a whole batch, which bars new holds, and then looks through the program's descriptors (src/mapping/holds.cpp). While one can read
directly, the pages stay, as they do for io_uring. A first fix covered only mappings: under `run` the evictor has descriptors of its own, so it now reads the program's in `/proc`.

Protecting a whole batch broke a rule of [the annex](../same-result.md#evicting-without-uffdio_move): a protected page there could now be another of the batch, which the program had
just moved over the one that was meant. The pager now owes what was taken at that place. If it was the right page after all, the moved one is present, and the debt is never used.

**Test.** `test_old_kernels_lose_no_direct_read` in tests/python/test_same_result.py. Each of its cases failed before its fix. `moves_within_a_batch` failed 5 of 5 without the debt.

**Cost.** On those kernels nothing is evicted while such a file is open. Each batch takes a system call for each descriptor, which under `run` is [a slow one](open-files-slow-paging-before-linux-6.8.md).

**Left.** By reading: a file that is closed while an asynchronous read of it goes on, or that only io_uring still has, is not seen.

| not chosen | why |
|---|---|
| Look for each run of pages | A batch can be 128 runs, and a server can have thousands of sockets. |
| A second thread, which shares the program's descriptors | Forks, changes of user and the end of the process all count threads. |
| `MADV_FREE` and `MADV_PAGEOUT`, which drop only a page that nobody holds | In the annex a held page can't be given back, and waiting for it may wait for the fault that needs its room. In place, they could drop pages that another thread has just mapped. |
