# `get` to a descriptor replaced the file behind it

**Found by.** Independent testing of the operators' tools.

**How it showed.** `get data /dev/fd/3 3>>file` exited with 0. What the file had held, and what the shell wrote afterwards, was lost.

**Cause.** Only `-` and `/dev/stdout` were known as descriptors. Other names were resolved to their file, which was renamed over.

**Fix.** `find_place` follows links one at a time, and stops at one in a process's `fd` folder. `put` uses it too, and so reads from the descriptor's
offset. Following links that way also writes through a link to nothing. With it came two more leads of the same testing: `get` leaves no draft past
`ulimit -f`, and `put` takes files in /sys.

**Test.** tests/python/test_copying.py. Each case fails with the command of c4b46dc.

**Cost.** None.

The first version took a descriptor that wasn't open for a file yet to be made. By the time it was opened, the library had that number for its own socket or shared memory. The test of closed descriptors caught it.
