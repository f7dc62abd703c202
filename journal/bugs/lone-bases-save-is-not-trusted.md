# The save of a shard's last copy was not taken back

**Found by** independent testing of copies and saves.

**How it showed.** Of two servers, one was stopped cleanly and the other crashed. The first started without its disk. When that was mounted, every block stayed lost, though the save had them all.

**Cause.** A base's save was trusted if the shard had no backup and had not changed since, or if the backup said that it was empty. A merge names the absent base itself as the backup, which then says nothing. A mere restart of the primary spoilt the first test too.

**Fix.** The map already records the answer: the bases and the backup together have every acknowledged write. So the first base has them all if the map names no other among those, or if each other has reported no block under a map in which the shard takes no writes. Epochs are no longer compared.

**Tests.** `ShardTest.TheSaveOfALoneBaseCountsWhateverHasBecomeOfThePrimary`, `Saves.*` and `saves.pml`.

**Cost.** None.
