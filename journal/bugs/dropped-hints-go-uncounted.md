# Hints that the library dropped were not counted

**Found by.** Independent testing of the client library. It was a lead from reading.

**How it showed.** `dropped_prefetches` left out hints that found the ring full for 10 ms, or no agent.

**Cause.** Only the agent counted.

**Fix.** The cursor counts their bytes, and `ff_stats` adds this process's.

**Test.** `HintsThatFindNoRoomCountAsDropped` in tests/client/counts_test.cpp. It fails with the library of dae699d. Its first form passed there too,
because the agent dropped enough of the other hints. It now hints a cached block.

**Cost.** None.
