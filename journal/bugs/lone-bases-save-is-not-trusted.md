# The save of a shard's last copy was not taken back

**Found by** independent testing of copies and saves.

**How it showed.** Of two servers, one was stopped cleanly and the other crashed. The first started without its disk. When that was mounted, every block stayed lost, though the save had them all.

**Cause.** A base's save was trusted if the shard had no backup and had not changed since, or if the backup said that it was empty. A merge names the absent base itself as the backup, which then says nothing. A mere restart of the primary spoilt the first test too.

**Fix.** The map already records the answer: the bases and the backup together have every acknowledged write. So the first base has them all if the map names no other among those, or if each other has reported no block under a map in which the shard takes no writes. Epochs are no longer compared.

Later testing found the same with a stand-in that had been stopped too, and so could report nothing. A server now tells the controllers which shards its save has, once that is on its disk and again as it resumes. That is final, since its process takes no more writes.
Such a stand-in that is then forgotten, or comes back empty, no longer takes the other bases with it either. The shard then counts as having had no backup, since nobody can fence its leases.
The controllers keep it only in memory. If all of them restart meanwhile and the base comes back first, or if the stand-in crashes, nothing shows that it took no write, and the save is not trusted.

**Tests.** `ShardTest.AStandInThatSavedNoBlockTakesNoOtherBaseWithIt`, `Omissions.ASaveBehindAStoppedStandInIsTrustedIfThatTookNoWrite`, `ShardTest.TheSaveOfALoneBaseCountsWhateverHasBecomeOfThePrimary`, `Saves.*` and `saves.pml`.

**Cost.** Every clean stop makes one call to each controller, and waits up to half a second for those that hang.
