# A refused seal left its region read-only

**Found by.** Independent testing of the client library.

**How it showed.** After `ff_seal` gave `FF_EXISTS`, `ff_describe` called the region writable, and writes gave `FF_READ_ONLY`.

**Cause.** The agent forbids writes before it asks the controller, and nothing undid that.

**Fix.** After a definite refusal the agent allows writes again, if this call was the one that forbade them. After `FF_UNAVAILABLE` the region may be
sealed, so it stays read-only. The library now records that too: `ff_describe` says so, and the next agent is not asked for the right to write.

**Test.** `LoadingGoesOnAfterARefusedSeal` and `LoadingEndsWithASealThatMayHaveTakenEffect` in tests/client/sealing_test.cpp. Both fail at dae699d.

**Cost.** None.
