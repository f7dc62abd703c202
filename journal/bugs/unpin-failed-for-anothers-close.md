# An unpin failed for another thread's close

**Found by.** Independent testing with a recorded load, once in a run. 0c74b1da was right.

**How it showed.** `ff_unpin` of a sound region gave `FF_INVALID`, "the region is not open", while another thread closed regions that had been deleted before the agent's last restart.

**Cause.** An unpin sends all queued closes with its own message, and takes the reply to the last. A close already ignored that refusal, and an unpin did not.

**Fix.** `finish_closes`, which both use, ignores it.

**Test.** `test_an_unpin_does_not_fail_for_another_threads_close`. It needs a race to fail, and none to pass.

**Cost.** None.
