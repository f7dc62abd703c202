# A read after an agent's pause gave a block older than an acknowledged write

**Found by** independent testing of the coherence protocol. An agent was paused past its lease, another node's write was
acknowledged, and a read that began afterwards got the old block, about once in 10 to 60 pauses. It showed only while the job
also updated rows. 1,242 random pauses in a recorded load had missed it.

**Cause.** The demand thread took the lock, read the clock once, and then took requests from the rings for as long as there were
any. Paused in that loop, it judged later requests by the time before the pause, when the lease was still good. Large writes made
the loop long enough to be hit. Gathers went the same way, and each such request also got a deadline that could be over already.

**Fix.** `DemandSource::poll` reads the clock after it has taken each request. Reading it just before would leave the same race.
The other sources take their work before the lock, and a read that joins a fetch does so under the lock, so the time at which an
answer is checked is never before a reader began.

**Tests.** `PausedAgent.*` in tests/agent runs the source on a host whose lock hands out a time a second old. Before the fix the read
got the cached block, and the other request timed out at once.

**Cost.** One more reading of the clock for each miss or write. Not measured.
