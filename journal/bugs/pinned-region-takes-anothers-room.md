# A pinned region took the room of a later, plain one

**Found by.** Independent testing of the control plane.

**How it showed.** One tenant pinned 110 MiB to a server of 128 MiB. Another's plain region was admitted afterwards, and its first write gave
`FF_FULL`.

**Cause.** Only a pinned region was checked against a single server, and only against the one that leads it.

**Fix.** `ServerShares` spreads each region over the servers of its shards, backups included. Every new region must fit on each server that pinned
regions use.

**Test.** `APlainRegionMustFitBesidePinnedOnes` and `APinnedRegionMustFitItsBackups` in tests/controller/promised_room_test.cpp. The first failed
before the catalog was changed. The second was rewritten after that, and has not been run without the fix.

**Cost.** Creating a region walks all regions.

**The fix's own bug.** A server that pinned regions nearly filled then kept plain regions out of the whole cluster, since each has a share there. Such a region
is now given only the shards that have no copy on a full server, in the list that pinned regions have. Charging a pinned region's quota for all the room that it keeps from
others would have refused regions that tenants may make today. `APinnedRegionKeepsNoMoreFromOthersThanItsSize` was an expected failure.
`APlainRegionMustFitBesidePinnedOnes` demanded the refusal, and now counts each server's blocks. The cost is that list in the region's record, and that its reads use fewer servers.

That count at first allowed a server 1% more than it may be promised. With the exact limit it failed, at 90,536 blocks of 90,000: a server's share was
counted as if hashing were even. Shares now include three standard deviations. That alone refused the region, since a server that was a little short lost all
of its shards, and so did each next one. A server now keeps those that it has room for. The cost: where pinned regions nearly fill servers, a region is refused a little sooner.

**What failed.** The second test first took a server's backups to be spread evenly over the others. Only their sum with its primaries is.
