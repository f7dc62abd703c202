# A worker's first call took two timeouts

**Found by.** Independent testing of the protocol and of writes.

**How it showed.** With a timeout of 4 s, a forked worker's first write returned after 7.6 s.

**Cause.** Joining had a whole timeout, and the operation then started another.

**Fix.** A thread's first call notes its deadline before it joins, and its first ticket is bound by that. A batch takes its deadline from its first
ticket. The case now ends after 4.3 s. `ff_stats` already counted from its start.

**Test.** `AWorkersFirstCallHasOneTimeout` in tests/client/timeouts_test.cpp. It fails with the library of dae699d.

**Cost.** None.
