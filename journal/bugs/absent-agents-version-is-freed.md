# A program lost its open version while its agent was away

**Found by.** Independent testing of agents' restarts.

**How it showed.** An agent on a host with no controller was stopped for longer than `reap_after_ms`. Its program lived on, and got `FF_NOT_FOUND` for a replaced version that it had open.

**Cause.** The holds of a node that nobody heard simply lapsed, since its host might never return.

**Fix.** They become *doubted*. Such a version stays until a creation or a growth would be refused without its room, and a quota frees only its own tenant's. The same goes for a dead agent whose file of holds is missing. No more is possible: nothing tells a host that is away from one that is gone, and keeping the room for ever would refuse others.

The record that a controller writes for a dead agent is now bounded in bytes too.

**Test.** `ClaimsTest.AVersionStaysWithAPausedNodeAndWithAVanishedOneUntilItsRoomIsNeeded` and `CatalogTest.ADoubtedVersionGoesOnlyForRoomThatItWouldGive`.

**Cost.** A vanished host's versions count as used until then, or until `region delete --id`.
