# A host that had died unnoticed was given both copies of a shard

**Found by** independent testing of copies and saves.

**How it showed.** A host with two servers lost power just as the only other server was stopped cleanly. All were started again, and every block was lost, though that server had saved them all.

**Cause.** The [proof of life that a rack must give](a-dead-racks-pair.md) was not asked of a host.

**Fix.** It is asked of any partner that is closer to the primary than some other server is, by rack or by host. A cluster that is all in one rack or on one host gives none, since no copy is outside.
A report of the last map that changed servers or shards is enough, so that a stream of deletions can't keep every server behind.

**Tests.** `ShardTest.AHostThatDiedUnnoticedIsGivenNoSecondCopy`, `Saves.*` and `saves.pml`.

**Cost.** Where only one host is left, writes wait for one more map and heartbeat. Where hosts have several servers, each round of moves waits for a heartbeat. Not measured.
