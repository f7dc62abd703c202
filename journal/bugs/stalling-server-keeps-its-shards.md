# A server that ran a sixth of the time kept its shards

**Found by.** Independent testing of deployments.

**How it showed.** One server of eight was stopped for 200 ms in every 240. Every batch of a writable region waited for it, and `status` showed nothing.

**Cause.** Only one unbroken silence of `suspect_ms` counted against a server.

**Fix.** Silences add up (src/controller/stalls.cpp). One that misses a heartbeat counts against the server, and other time counts for it. At an excess of ten times `suspect_ms`
the server is kept out of the map, by the rule that already keeps out one with broken paths, and `status` names it. Its heartbeats go on meanwhile, so they also show when it is sound again.
It stays in unless most servers are steady, the rest of its group is up, its shards have another full copy, and the copies can stay as far apart as they were.

| option | result |
|---|---|
| Agents time every read, and controllers vote on outliers (commit b8856dd9, journal/slow-servers.md there) | It also found a narrow link, in 2 to 9 s. It took about 900 lines, new messages, and checkups for an idle server, and had a dozen tuned thresholds. Not taken. |
| Heartbeats alone | About 80 lines and no new message. The simulated server is out after 3 s, and no further map follows while it stalls. |

**Test.** `SlowServer.*` in tests/sim. The first was the expected failure.

**Cost.** Taking the server out and bringing it back each copy its data.

**Still open.** Stalls of under two heartbeats, and a narrow link, leave no trace in the heartbeats: `SlowServer.WhoseStallsMissNoHeartbeatLosesItsShardsToo`.
