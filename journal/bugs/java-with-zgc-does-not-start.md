# Java with ZGC didn't start

**Found by.** Independent testing of the fix that [sends Java's heap far](jvm-heap-stays-local.md), which caused it.

**How it showed.** `fairfetch run -- java -XX:+UseZGC Hello`, with OpenJDK 17, ended after 22 s with "Failed to reserve enough address space for
Java heap". It ran at c4b46dc.

**Cause.** Once `libjvm.so` was loaded, every large inaccessible reservation went to the arena, whatever address it suggested. ZGC keeps state in its
pointers' high bits, so it rejects any address but the one that it asks for, from 4 TiB up.

**Fix.** A reservation that suggests an address from 4 TiB to 128 TiB goes to the kernel. The finder proposed no upper bound. I added one because, as
I recall HotSpot's source, the other collectors' last suggestions are far higher, and a kernel with five-level page tables would grant them, which
would keep the heap local. I had no such kernel to try. The original case now prints its line, and 400 MiB of default heap under `--local 64M` still
keeps 72 MiB local.

**Test.** `test_javas_zgc_gets_its_addresses`, in tests/python/test_same_result.py, makes the same calls with a library of that name. It failed with
the fix's lines reverted.

**Cost.** None that I know of. ZGC's heap is shared memory, and stays local as it did at c4b46dc.
