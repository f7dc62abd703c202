# Blocked writes slowed every read on their node

**Found by** independent testing of the data path. One of two servers was dead, and four jobs had batches waiting. Another tenant's sealed reads
took 14 to 19 ms each on busy cores, up from 0.1.

**Cause.** Every 5 ms all waiting writes were parsed and copied again, under the agent's lock.

**Fix** (f4f612f). Blocks that can't be addressed wait for a new lease or map, since nothing else can change that. Whatever is due is routed
256 KiB at a time, with the lock free in between.

**Test.** `WriteFlow.BlockedWritesAreLeftAloneUntilTheyCanBeSent` counts the bytes that are routed. It failed on the code before, with that
counter added. In the original case, on two cores, the neighbour's reads now take 0.065 ms, and 0.050 with no write waiting.

**Cost.** After a failover, many MiB of waiting writes go out over some milliseconds.

**Left.** Blocked gathers are still looked at every 5 ms. They copy no data.
