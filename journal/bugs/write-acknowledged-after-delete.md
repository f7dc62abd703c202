# Writes were acknowledged after a delete had returned

**Found by.** Independent testing of the core.

**How it showed.** After `ff_delete` had returned, another node's write to the region was acknowledged about 199 times in 200, and then thrown away.

**Cause.** The call returned once etcd had the change. The map followed 25 ms later.

**Fix.** A delete, a replacing publish and a tenant's removal commit the map themselves, and wait until the servers and agents have it (25074e1).
Servers say so at once. For an agent that the controller does not hear, heartbeats now list the agents that hold a lease under an older map, and the
controller waits unless it has heard from each of them. Waiting a whole lease for such agents would have been simpler, but one retired node would slow
every delete for ever.

**Test.** `NoCallSucceedsOnceADeletionOrAReplacementHasReturned` and `RemovingATenantEndsItsRegionsAtOnce`, in tests/control/cut_off_test.cpp. They
were written first, and failed.

**Cost.** The median of 40 deletes, in ms, on a busy machine with three servers and three nodes. Each row has its own run of c4b46dc.

| heartbeats carry | all up | c4b46dc | one agent stopped | c4b46dc |
|---|---|---|---|---|
| the oldest map under which any lease is held (25074e1) | 21 | 12 | 534 | 11 |
| the agents that lag | 14 | 7 | 14 | 10 |

The first lost because a node that has closed its last writable region keeps its lease, and tells no server of the new map.

**Behind a partition.** The wait ends after `suspect_ms` and a lease, and the call then succeeded. A node that was cut off together with both copies of a shard
went on reading and writing. Only a lease from the controllers could stop it, and that would end all reads in their outages. So the call now fails in doubt, and says why, if
some shard has no full copy that enforces the new map and some agent has neither confirmed it nor ended. The region is deleted all the same. The cost: with a shard's
servers and a node all silent, as when their hosts are off, each delete takes some seconds and gives `FF_UNAVAILABLE`. The test is `PartitionTest.ADeletionDoesNotSucceedWhileANodeAndItsServersCanGoOnWithoutIt`.

At first only a lock on the controller's own host showed that an agent had ended, so a delete also failed once the daemons of other hosts had stopped cleanly. Rerunning an earlier
reproduction showed that. A refused connection now shows it too, for agents and servers: the two `ADeletionNeedsNoWordFrom` tests.
