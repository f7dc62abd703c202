# A late release published an empty file

**Found by.** Repeating the tests on a loaded machine. `test_readers_meet_whole_versions_while_writers_race` read no bytes once in 30 runs.

**Cause.** The kernel sends a handle's release after `close` has returned. By then its writer had opened the file again and truncated it, and the release published that change.

**Fix.** A release publishes only if its own handle has written since its last flush, as a mapping can.

**Test.** With ten times as many writes, that test failed 4 of 16 runs before the fix, and none of 32 after it.

**Cost.** None.
