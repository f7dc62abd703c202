# With standard error closed, a program opened the wrong region

**Found by.** Independent testing of the client library.

**How it showed.** Started with `2>&-`, a program printed one warning. `ff_open("b")` then gave region a's data.

**Cause.** The agent's socket had become descriptor 2. The warning got a reply, and each later call took the answer to the one before.

**Fix.** Before the library makes or receives a descriptor, each closed standard stream gets a filler (src/base/standard_streams.h). It is `/dev/null`
opened with `O_PATH` and close-on-exec, so reads and writes still give `EBADF`, and an executed program still finds the stream closed. A mapping
attaches first, and the command does the same at its start, which covers the daemons.

**Test.** `ClosedStandardStreamsStayClosed` in tests/client/odd_process_test.cpp, also across an agent's restart. With the library of dae699d its
child never gets past the first open.

**Cost.** After attaching, the program's own `open` no longer returns 0, 1 or 2 for a stream that was closed. Before, the library's descriptors took
those.

**Passed over.** Moving each descriptor above 2 leaves a moment in which another thread's message is written into the rings. Numbering the calls would
protect only the socket.
