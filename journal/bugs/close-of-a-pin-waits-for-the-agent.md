# Closing a pinned, cached opening waited for a dead agent

**Found by.** Independent testing of the recent fixes to pins.

**How it showed.** With its agent down, `ff_close` of a pinned region from `ff_open_cached` took the job's whole timeout. It had returned at once in the last release.

**Cause.** Since [such a close ends its pin](pin-outlasts-its-call-or-handle.md), it made an ordinary call. That waits for an agent, and for other threads' slow calls.

**Fix.** The unpin is queued as a close is, and goes out before the next call. `ff_unpin` still waits for the agent.

**Test.** `PinsTest.ACachedOpeningsCloseWaitsForNoAgentToEndItsPin`.

**Cost.** `ff_unpin` sends two messages to the agent instead of one.
