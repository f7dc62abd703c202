# A job was refused for the cache of one that had ended

**Found by.** Independent testing of the catalog.

**How it showed.** Jobs that ran one after another, each with over half of the tenant's share of the cache, got `FF_FULL` from `ff_attach` or `ff_join` for 6 to 500 ms, in 14 of 15 tries.

**Cause.** `ff_detach` only hangs up. The agent gives the room back once it has noticed that and freed the cache, and refused the next job meanwhile. A process's place had the same fault.

**Fix.** Before it refuses for room, the agent looks which processes have hung up, and waits until those are gone, for at most half of the new job's timeout (`JobTable::Member`).

**Not chosen.** Making `ff_detach` wait: it slows every exit, and does nothing for a process that is killed. Giving the room back before the memory: the node would exceed `cache_limit`.

**Test.** `Limits.AJobGetsTheCacheOfOneThatHasJustDetached`.

**Cost.** A refusal takes one `poll` for each attached process, and waits for those that are leaving just then.
