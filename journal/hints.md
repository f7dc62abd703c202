# Hints that nobody reads

**Problem.** A hint is asked for only within a window ahead of the last hinted block that was read, so that hints can't push each
other out of the cache. The independent check found jobs that got no hinted block for 100 s after a fault. No fault was needed: a
program that hints 256 blocks and reads the first 64 missed 0, then 320, then all of every 512 reads. The unread hints left the queue
at one window for each 200 ms, the time after which a block counts as waste, and new ones queued behind them or were refused.

Every workload that we had read all of its hints, or an even part of them, and reading any moves the window. So nothing showed it. It had been seen once
after a server's death, and put down to a bug in the drill, which was also there.

| option | trouble |
|---|---|
| A full queue drops its oldest hint | A long list loses its start, which is read first. And the queue need not be full. |
| Hints expire after 200 ms, as guesses do | A long list that is being read loses its end. |
| A read of a queued hint drops those before it | One thread drops another's. A pager never reads a block that has not come. |
| **Two such reads with no hinted block used between them; or new hints, when the window has all arrived and nothing of it was used for 200 ms** | A scan that ends early costs the next one two misses. Kept. |

Only the last was built. Abandoned hints are discarded eight at a time, since 16,384 at once would hold the agent's lock for about a millisecond.

The test for a slow reader then failed, for an older reason. Each block that expired moved the window on, so it ran ahead of a reader of 200 blocks a
second, and pushed out what that had yet to read: every read missed from the 512th on. Expiry now moves the window only if the program has stopped reading.
