# A job read a region from its cache after deleting it

**Found by.** Independent testing of the client library.

**How it showed.** With 64 MiB cached, reads gave data after `ff_delete` had returned.

**Cause.** The agent [had no map yet](write-acknowledged-after-delete.md). And once it had, it only began a sweep of the cache, which takes seconds
for a large one, while programs read that cache without it.

**Fix.** The cache's flag for a job's end, which programs already checked after each copy, became a mask with a bit for each region id modulo 64. The
agent sets the bit, and clears it when the sweep is done. The bit is checked before the entry's generation, so a bar that is lifted can't vouch for a
dropped block.

**Test.** `ADeletedRegionsBlocksDoNotWaitForASweepOfTheCache`, in tests/control/cut_off_test.cpp. It was written first, and failed.

**Cost.** A shift and a mask for each cache hit, not timed here. During the sweep, a region that shares the bit is read through the agent.
