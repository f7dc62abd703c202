# A full server could not stand in for two that were down

**Found by.** Reading the code.

**How it showed.** In a nearly full cluster of four, one server died and the others filled up with second copies. When another died, reads of its synced regions timed out, though a running server had every file.

**Cause.** A server that stands in loads segments into its store, and did so only while that was not nearly full.

**Fix.** The store takes 8,192 such blocks beyond its capacity. Their memory is not touched until then. When they are used up in a full server, it drops them all and begins again, but no sooner than a heartbeat after the last segment was loaded, so that its readers get their turn.

**Test.** `test_a_full_server_stands_in_for_two_that_are_down`.

**Cost.** A full server that stands in takes up to 32 MiB more memory. It reads a segment of about 4 MiB for each miss, so scattered reads are slow there until the dead servers are started or forgotten.
