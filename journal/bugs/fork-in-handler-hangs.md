# A fork in a signal handler hung

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** A program with one thread hung if the signal came inside `malloc` or `free`.

**Cause.** The fork took the far heap's locks. And since the evictor is a second thread, it took the C library's too, which a plain run skips. The
library's own objects also came from that `malloc`, so `mmap` in a handler could hang as well.

**Fix.** The library has a small allocator of its own, with no lock (src/preload/own_memory.cpp), so the evictor never holds one of the C library's.
If the program has one thread, `fork` sets `__libc_single_threaded` for the length of the call, and skips the heap's locks.

**Test.** The case `calls_in_handlers` of tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** One `stat` in each fork. The library never gives its own small objects back to the kernel.

**Not chosen.** Blocking signals in `malloc` costs two system calls each time. Leaving the flag set for good would keep `setuid` from reaching the
evictor. `daemon` and `forkpty` fork inside the C library, and still take the locks.
