# An agent that stayed dead for a minute cost its live programs their private regions

**Found by.** The developers, on reading the reaper. The guarantees stated it as a condition.

**How it showed.** With a controller on the same host, an agent that was away for `reap_after_ms` lost its programs their private regions and replaced
versions, though they lived and would have come back.

**Cause.** The controller took the agent's death for that of its jobs.

**Fix.** It reads the roll as the next agent would. A private region goes if its process has ended, and replaced versions once all the node's
processes have.

**Test.** `ClaimsTest.AProgramKeepsAllItHasHoweverLongItsAgentIsDead`, which fails with the reaper of 0f1a991.
`PrivateRegionsSurviveAPausedAgentAndGoWithADeadOne` demanded the loss, since its owner stayed alive. Its owner now detaches.

**Cost.** A program that outlives its agent keeps its regions' room until it ends.
