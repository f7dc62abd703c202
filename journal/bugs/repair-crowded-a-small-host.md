# A repair crowded a small host

**Found by** independent testing of room.

**How it showed.** Four servers shared a host, and a region of 95% of their room was admitted. A small server joined on a second host, and one of the four died. The region's first write gave `FF_FULL`.

**Cause.** Only balancing knew what had been reserved. Repair gave every new copy to the other host, since the shards were still empty.

**Fix.** `Placement` knows it, for both. When the hosts can't keep all copies apart, room to grow comes before distance.

**Test.** `PromisedRoom.ASmallSecondHostTakesOnlyShardsThatCanGrowWhenADeathIsRepaired`.

**Cost.** More shards then stay on one host, which `status` shows.
