# A seal overtook a write that had been started

**Found by.** Independent testing of the client library.

**How it showed.** After `ff_write_start` and `ff_seal`, the block was zeros for good, and the write got `FF_READ_ONLY`.

**Cause.** The agent knows of no write that is still in a ring, and the library counted its own only after a restart.

**Fix.** The library always refuses a seal while the handle has a write whose outcome the program has not collected. A batch counts as one from its
start to its end, so that no seal comes between two of its messages.

**Test.** `ASealIsRefusedWhileAWriteIsStillInTheRing` in tests/client/sealing_test.cpp. With the library of dae699d the seal goes to the paused agent,
and the test fails.

**Cost.** A program that sealed without ever waiting for its tickets now gets `FF_INVALID`, also if the writes are done.
