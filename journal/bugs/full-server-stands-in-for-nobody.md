# A full server could not stand in for two that were down

**Found by.** Reading the code.

**How it showed.** In a nearly full cluster of four, one server died and the others filled up with second copies. When another died, reads of its synced regions timed out, though a running server had every file.

**Cause.** A server that stands in loads segments into its store, and did so only while that was not nearly full.

**Fix.** When there is no room for two copies of everything, second copies leave 16 MiB of each server free, or a sixteenth of a small one, or the size of all sealed regions if that is less. A server may use that much to stand in though it is nearly full. When it is used up, the server drops those blocks and begins again, but no sooner than a heartbeat after the last segment was loaded, so that its readers get their turn.

**Test.** `test_a_full_server_stands_in_for_two_that_are_down`.

**Cost.** A few more shards stay at one copy in such a cluster. A full server reads a segment of about 4 MiB for each miss, so scattered reads are slow there until the dead servers are started or forgotten.

**What was tried.** The first fix gave the store 32 MiB beyond its capacity. That worked, but broke the promise that a server never holds more, and was taken back. The thirty-second that writes leave free is not enough by itself, since fills took servers to 99.7% and more.
