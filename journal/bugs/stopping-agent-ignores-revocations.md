# An agent that was stopping enforced no revocation

**Found by.** Independent testing of the fixes to revocation.

**How it showed.** After SIGTERM an agent waits up to 60 s for writes that are held up, and serves its other jobs meanwhile. A revoked job read on for all of the 15 s that were watched.

**Cause.** The threads that check rights and keep the vigil ended before that wait began.

**Fix.** They start before the agent takes jobs, and so end after it has let them go.

**Test.** `test_an_agent_that_waits_for_a_write_as_it_stops_still_enforces_a_revocation`.

**Cost.** One more thread in each agent.
