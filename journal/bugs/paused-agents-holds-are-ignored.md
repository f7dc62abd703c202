# After a long pause, an agent's holds were ignored

**Found by.** Independent testing of the core.

**How it showed.** An agent was paused for 40 s while the controller restarted. Afterwards its jobs lost every version that was replaced, and an old one was never freed.

**Cause.** The controller wrote the agent's record from its file, as for a dead one, with a sequence number that no later record could pass.

**Fix.** Only an agent writes its record while it lives. The controller just notes, in memory, which versions the file lacks, so that those can go.

**Test.** `ClaimsTest.AnAgentThatWasPausedForLongKeepsAndFreesVersionsAfterwards`.

**Cost.** None.
