# A deleted region stayed readable after an agent's crash

**Found by.** Independent testing of the client library.

**How it showed.** A job had all of a sealed region cached when its agent was killed and started again. It went on reading after the region was
deleted.

**Cause.** A sealed hit needs no lease, and only a clean stop marks the cache. A job that never missed never noticed the new agent, so its grants and
credential were not checked anew either.

**Fix.** A thread's first call in each 50 ms looks whether its agent has gone. If so, and another listens, the old cache is dropped, for blocks, rows
and peeks alike. The next read then attaches again. While no agent listens, sealed hits go on.

**Test.** `ACrashedAgentsCacheServesOnlyUntilTheNextIsThere` in tests/client/sealing_test.cpp. It fails with the library of dae699d.

**Cost.** A reading of the coarse clock in each call, and a system call in each 50 ms for each busy thread. A node whose agent stays away still serves
what it has cached of sealed regions.

**Passed over.** Attaching again without waiting, and keeping the cache until that is done, takes one call for each handle. A job that reads seldom
would go on for long, and one whose credential is refused for ever. Retiring the old attachment at once would also end its lock on the roll, which
keeps its private regions.
