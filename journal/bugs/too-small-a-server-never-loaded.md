# A server that was too small started, and never loaded

**Found by** independent testing of restores on smaller hosts.

**How it showed.** A cluster with sealed data started with less `capacity` than it held. Reads timed out for good, and `status` had no problem.

**Cause.** The check of a save's size left out the blocks that it leaves to the sealed files.

**Fix.** They count, so the server refuses to start and leaves its save alone.

**Test.** `DisksTest.AServerThatHasBecomeTooSmallForItsSealedBlocksRefusesToStart`.

**Cost.** None.
