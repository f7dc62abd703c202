# A step that was taken said that nothing was written, or was split by a snapshot

**Found by.** Independent testing of training under faults, and of the clients.

**How it showed.** With its agent killed, Adam's `step()` raised `FF_UNAVAILABLE` though the rows had moved, so a retry took the step twice. A rank whose agent was away raised the same while the other rank's rows moved.
And 19 of 100 snapshots had a step of SGD in a table of short rows and not in one of long rows.

**Cause.** A step can be several calls: the rows that servers step, those that are added to, the count, each job's part and each rank's. Each call's error was passed on as the step's, and only some were enclosed in one step for snapshots.

**Fix.** `write_as_one` encloses all the writes of a step, and turns any failure after the first into `FF_WRITE_UNKNOWN`. Checks, reads and the ranks' agreement come before it, and arrays change last.
If a rank's write fails, all ranks raise `FF_WRITE_UNKNOWN`. So do the calls that write whole tables in parts: loading a state, changing one in place, and averaging.

**Test.** tests/python/test_torch_step_outcomes.py, and `doubt_together` in test_torch_ranks.py.

**Cost.** None for a step of one call. Other ranks now raise `fairfetch.Error` for a rank's failed write, where they raised `RuntimeError`.
