# Renamings used up a tenant's revocations

**Found by** independent testing of [the fix for renamed regions](rename-lifts-a-revocation.md), which had caused it.

**How it showed.** Sixteen guests had `*` but not `draft`. The owner wrote `draft`, renamed it and deleted it, over and over. The 255th renaming gave `FF_LIMIT`, and so did the operator's next revocation.

**Cause.** The copy of an entry that followed a region was like an operator's own, so it outlasted the region for ever. For the same reason a copy that allowed reading lifted the revocation of a region that was renamed over it.

**Fix.** A copy is marked. Once its name has no region and no version, the owner's next renaming, deletion or grant drops it. Of two copies for one name, the one that gives less stays.
It can't go with the name itself, since a revoked guest could then open an unlinked version by its id.

**Test.** `CatalogTest.RevocationsThatFollowRegionsDoNotPileUp` and `AnEntryThatFollowedOneRegionLiftsNoRevocationOfTheNext`, which both failed before.

**Cost.** A stored grant has one more member.
