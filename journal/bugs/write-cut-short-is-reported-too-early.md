# A write that its agent cut short could be reported as unknown too early

**Found by** review of the code.

**How it showed.** An agent was paused for longer than a write's timeout, then took the write and sent it, and the region was closed. `FF_WRITE_UNKNOWN` came at
once, while a server could still apply the write, and so after a later one. An agent's stop and a revocation end a write in the same way.

**Cause.** The library took an unknown outcome after its own deadline for the agent's timeout, which the servers know. But the agent counts from when it takes
the write, and a batch shortens the library's deadline.

**Fix.** The library no longer guesses. The agent marks the ticket of a write that it cuts short, and the library then waits until the agent's vouching has ended.

**Test.** `UnknownWriteTest.ThatTheAgentTookLateAndCutShortIsNotReportedAtOnce` failed five times of five with the old rule.

**Cost.** None. The library no longer waits a second time for a write that the agent has waited out.
