# A freed block took a mapped file into the next allocation

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** A program mapped a file over part of a block and freed it. The next `malloc` overwrote the file.

**Cause.** The C library unmaps a large block. The far heap kept it for reuse, and didn't look at it.

**Fix.** `Arena::reset` asks the kernel before any reuse. Only private anonymous pages take `MADV_WIPEONFORK`, so that and `MADV_KEEPONFORK` both test
the pages and clear that advice. It also looks for locks, and removes guards and protections. Pages that fail are mapped anew. Blocks from 128 KiB to
1 MiB come from slabs, and get the same once the process has been seen to protect, advise or replace any far page.

**Test.** The cases `freed_files`, `direct_freed_files` of tests/python/test_same_result.py. They failed with the programs of c4b46dc.

**Cost.** Six or seven more system calls in each such `free`.

**Not chosen.** Recording what the program has done to each range would save those calls, but miss direct ones. A direct call on a block from a slab
is still missed in a process that makes no such call through the C library.
