# A new region was refused the room of a deleted one

**Found by.** Independent testing of placement and room.

**How it showed.** A job deleted a region, created another and loaded it at once, and got `FF_FULL`: in 12 of 20 loads on servers of 16 MiB. If the
controller stalled just then, it happened at any size.

**Cause.** The catalog gave the room out again before the servers had the map that frees it.

**Fix.** A create first commits the map if deletions are missing from it, and waits until the servers have it. That covers closed private regions too,
whose deletion waits for nobody.

**Test.** `ANewRegionWaitsUntilTheServersKnowOfEarlierDeletions`, in tests/control/cut_off_test.cpp. It fails in a build with the fix's lines taken
out.

**Cost.** A create within 25 ms of a deletion takes one more commit, and makes a map of its own.
