# `cluster up` missed an agent that was stopping

**Found by.** Independent testing of the operators' tools.

**How it showed.** After an interrupted `down`, it said that the cluster was running, and the agent then ended.

**Cause.** It waited only for servers' saves before it counted the processes.

**Fix.** An agent or controller closes its admin port first. If one has, `up` waits until it is ready or has ended, and then starts it.

**Test.** `test_up_starts_an_agent_that_was_stopping`.

**Cost.** `up` waits as long as the agent does for writes that a server holds up. The first reproduction keeps that server paused and ends `up` after 30 s, so it still finds no agent. Killing the agent instead would make those writes unknown.
