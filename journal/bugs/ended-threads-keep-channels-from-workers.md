# Ended threads kept their channels from other processes

**Found by.** Independent testing of the client library.

**How it showed.** After 3,000 threads of one process had ended, a worker got `FF_LIMIT` before its 3,000th.

**Cause.** A channel was its process's until that detached.

**Fix.** An ending thread frees its channel in shared memory, and leaves its ring's positions there. The next owner goes on from those, so the agent
need not have caught up. `ff_stats` now waits for the events of all channels, since an ended thread's may be anybody's. When the agent frees a killed
process's channel it also clears the tickets, one of which may be pending with no request. Buffers are charged by channel, and the lowest free one is
taken, so charges are used again too.

**Test.** `TheChannelsOfEndedThreadsGoToOtherWorkers` in tests/client/thread_end_test.cpp. Its first form, with a forked worker, fails with the
library of dae699d. It now joins by token, since ThreadSanitizer lets no forked child start a thread.

**Cost.** None that was measured.
