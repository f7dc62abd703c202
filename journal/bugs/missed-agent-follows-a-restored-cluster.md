# After a restore, an agent that was left running reached another tenant's region

**Found by.** Independent testing of deployments.

**How it showed.** A cold backup was restored while one agent ran on. Its program's handle then read and overwrote the region that had got the same id. A job of a
tenant that was added after the backup acted as the next tenant with that id.

**Cause.** A restored cluster keeps its id, and gives out epochs, region ids and tenant ids again. The agent ignored its maps only until they passed its own epoch.

**Fix.** A map lists the last 32 *terms*: the first epoch that each controller process committed, with a random id. Controllers restart at a restore, so the
lost maps' epochs fall in another term. An agent takes no map that disowns its own, and so dials only servers that have ended. Its calls to the catalog name its map,
and are refused with the advice to restart it. Its programs then attach again by credential and key.

**Test.** `OldState.AnAgentThatMissedARestoreReachesNothingOfIt`.

**Cost.** Up to 0.5 KB in each map and in each stored difference.

**Not chosen.** Checking all handles again whenever the servers have all changed: reads would go on during the check, or stop at each full restart.

**Left.** If no map at all was made between a hot backup of etcd and its restore, and no server kept its memory or its save, nothing tells the agent.
