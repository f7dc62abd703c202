# With a short timeout, a full server gave a timeout

**Found by** review of the code.

**How it showed.** With a timeout under about 100 ms, a write that found no room gave `FF_TIMEOUT`, or `FF_WRITE_UNKNOWN` if it was a batch with other blocks written.

**Cause.** The agent waits for room for half of the write's time at most, but sent it again only a heartbeat later, which could be past the deadline.

**Fix.** It is sent again by the end of that wait.

**Test.** `RefusedUpdate.ForWantOfRoomSaysSoWithinAShortTimeout`, which failed before.

**Cost.** None. A message that is under way when its shard changes may have been applied, so a later refusal of it rightly stays `FF_WRITE_UNKNOWN`.
