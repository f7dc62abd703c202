# Before Linux 6.8, a direct read into far pages was lost

**Found by.** The developers, by reasoning. It had no test.

**How it showed.** With `UFFDIO_MOVE` refused, as on such a kernel, an `O_DIRECT` read of 8 MiB under a cap of 2 left old bytes in every run.

**Cause.** The annex takes a page that a device is still filling, and `VmPin` doesn't count so short a hold.

**Fix.** Where there are no moves, the evictor protects the pages, which bars new holds, and then looks through the process's descriptors. While one can read
directly, the pages stay, as they do for io_uring.

**Test.** `test_old_kernels_lose_no_direct_read` in tests/python/test_same_result.py. Its case of a mapping failed before the fix.

**Cost.** On those kernels a private mapping evicts nothing while such a file is open, and each run of pages takes one `fcntl` for each slot in the table of descriptors.

**Left.** Under `run` the evictor has descriptors of its own. There `open` drops the flag, so the loss takes a descriptor that was inherited, or opened past the C
library. That case is the expected failure. These were weighed, and not built:

| option | why not |
|---|---|
| Read the program's `/proc/PID/fdinfo` | Three system calls for each descriptor, for each run of pages, in every program. |
| `MADV_FREE` and `MADV_PAGEOUT`, which drop only a page that nobody holds | In the annex a held page can't be given back, and waiting for it may wait for the fault that needs its room. In place, they could drop pages that another thread has just mapped. |
