# Java's heap stayed local

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** 400 MiB of heap under `--local 64M` kept 466 MiB local.

**Cause.** The virtual machine suggests a low address for its heap, and `run` honours suggestions, since a runtime may depend on them. Only the arena
can be far.

**Fix.** If `libjvm.so` is loaded, a large inaccessible reservation goes to the arena whatever address it suggests. The virtual machine then settles
for any. The original case kept 72 MiB local.

**Test.** `test_javas_heap_goes_far`, in tests/python/test_same_result.py, makes the same calls with a library of that name. It failed with the
programs of c4b46dc.

**Cost.** Java's compressed pointers need a base, which I didn't time. Go's heap still stays local.
