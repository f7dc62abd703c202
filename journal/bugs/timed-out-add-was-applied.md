# An add that said "nothing was written" had changed a row

**Found by.** Independent testing of the protocol and of writes.

**How it showed.** An add gave `FF_TIMEOUT`, so a retry added twice. Its first message had timed out unsent, and its second was applied in part and
ended with `FF_DATA_LOST`.

**Cause.** A batch counted only success and `FF_WRITE_UNKNOWN` as having had an effect. A message that is refused may have changed some of its blocks.

**Fix.** Any other outcome than `FF_TIMEOUT` or `FF_UNAVAILABLE` counts as an effect, and the batch then gives `FF_WRITE_UNKNOWN`
(src/client/window.h).

**Test.** `RefusedPart` in tests/client/timeouts_test.cpp, for four refusals. It fails with the library of dae699d.

**Cost.** A batch whose other part was refused whole now says "unknown" too.
