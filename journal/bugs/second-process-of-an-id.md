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

**Still open.** The old process may be cut off, with some agents, from both the controllers and its successor. To it that looks just like all
controllers being down, when open regions must work. To the rest it looks just like a dead host, whose id must be able to start empty. No rule can
keep both promises and be right here: one would have to go, through leases from the controllers or an operator's confirmation. It takes a shard whose
every copy is replaced so. `Successors.AnIdIsNotServedByAProcessThatIsCutOffWithItsReaders` shows the stale read, as an expected failure. At first it
failed by chance for a reason of its own: it asked for the status with the secret that it had just replaced.
