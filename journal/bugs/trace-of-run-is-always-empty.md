# The trace of `fairfetch run` was always empty

**Found by.** Independent testing of the client library.

**How it showed.** The file had 0 bytes, and nothing said so.

**Cause.** The trace was opened without close-on-exec. `run` took it for an inherited descriptor, and put `/dev/null` in its place.

**Fix.** It is opened with close-on-exec, and closed in forked children.

**Test.** `IsNotHandedToOtherPrograms` in tests/client/trace_test.cpp. It fails with the library of dae699d. The original case now records 8,193
writes.

**Cost.** None.
