# Two running agents spoke for one node

**Found by** comparing the manuals of two releases: "one running agent for each node id" had become an assumption.

**How it showed.** An agent's id was started with another folder while the first ran on. Both served. Either one's confirmation counted for the node, so a revocation could return while the other's programs read on.

**Cause.** The successor waited out one permit, but nothing kept its predecessor from renewing it.

**Fix.** Such a start is a *takeover*, which the map lists. No earlier start takes that map, so it gets no more permits, leases or news, and confirms nothing later. The successor's 5 s begin once half of the voters have the map.
The ousted agent closes its sockets and stays idle. If it ended, a supervisor would start it again, and the two would oust each other for ever.

| option | why not |
|---|---|
| Every start is listed | A map for each restart of an agent, where the folder's lock already proves the end of the last. |
| Heartbeats and renewals name the start, and others refuse the old one | It changes three daemons, and the successor must still wait for the voters. |

**Test.** `Successors.AnAgentServesNothingOnceAnotherWithItsIdDoes`, `Takeovers.EndTheFirstAgentsPermitWhicheverServersAreCutOffWithIt` with a planted bug, and `TAKEOVER` in spec/permits.pml.

**Cost.** One map for each takeover. Such an agent starts only once half of the servers are heard or forgotten.

**What remains.** If most servers have been replaced, they can never confirm the map, so only the rest are waited for. Should those servers and the old agent all run on beyond a partition, that node is stale: the expected failure
`Successors.ACutOffServerServesNothingOnceItAndItsReadersAgentRunElsewhere`. No fix is possible. The other side sees just what it would if those hosts had been destroyed, and a cluster must be able to recover from that.

**An image of the machine** has the same folder, so its agent took nothing over, and a deletion could return before one of the two had heard of it. Now any start with another boot id is a takeover, unless its predecessor's end is recorded.
That was tried once and [undone](up-waited-for-an-agent-that-took-over.md), for fear of waiting for servers after a power cut. But a server that starts in its own folder inherits its vote, so the half that must start anyway is enough.
Exempting the first start after a full stop was weighed too. An agent outlives a full stop of the servers, so an image that was started months later would still have been exempt.
It costs one map and 5 s at the first start after a host's crash. `CatalogTest.AnAgentOnAnImageOfARunningNodesMachineTakesTheNodeOver` failed before, and spec/permits.pml fails without `TAKING_OVER_AFTER_A_REBOOT`.

Independent testing also found that the second host's agent deletes the first one's private regions, which is [a bug of its own](a-second-host-took-programs-for-ended.md).
