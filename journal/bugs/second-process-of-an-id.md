# A server's id could be started while its old process ran

**Found by.** The developers, who had written it down as a limit.

**How it showed.** By reading. A second process on another host is admitted as empty. If a shard then has no other copy to fence it, the first process
goes on granting leases to agents that have the old map.

**Cause.** Only a lock on one host kept two processes of an id apart, and a controller held the second back only while it heard the first.

**Fix.** A server that finds its id at another address knocks there first (src/runtime/net/knock.cpp, 80ec9c5). It stays out while that incarnation
answers, or while the port takes calls and says nothing, as a paused process's does. The knock sends a line of nonsense before it concludes that,
since a freed port may have gone to a web server.

**Test.** `Successors.AnIdIsNotTakenFromAProcessThatIsOnlyPaused` and `Incarnations.AKnockFindsOnlyTheOneThatIsWanted`. The first fails with the fix's
lines reverted.

**Cost.** A server that moves without its data waits up to 2 s for a dead host's silence, and for as long as a hung process holds the old port.

**Still open.** The old process may be cut off, with some agents, from both the controllers and its successor. It takes a shard whose
every copy is replaced so. `Successors.AnIdIsNotServedByAProcessThatIsCutOffWithItsReaders` shows the stale read, as an expected failure. At first it
failed by chance for a reason of its own: it asked for the status with the secret that it had just replaced.

**Why no fix keeps every promise.** Call the old servers and their agents side A, and the controllers, etcd and the successors side B. Take three histories that are the same up to time T.

1. At T all of side B loses power. Open regions must work with all controllers down, so A serves its cached and stored blocks for any time.
2. At T all of side A loses power for good, and its ids are started empty on B. Writes must succeed again once faults end, so after some time B acknowledges one.
3. At T the network parts A from B, and the ids are started empty on B.

In the third, A gets just the messages that it gets in the first, and B those of the second. So B acknowledges a write, and A later serves the older bytes. No timeout helps, since A must go on for ever.
Leases from the controllers give up the first promise. Refusing an id whose last address is silent gives up the second, and a flag that overrides the refusal only moves the operator's word from the start of the process to the flag.
A majority of servers can't decide either, since B's are new processes with no memory. So the guarantees assume one process for each id.

**Since then** [a replaced server is fenced](replaced-servers-went-on-serving.md), and that test passes.
