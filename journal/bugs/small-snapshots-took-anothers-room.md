# Small snapshots took another tenant's room

**Found by** independent testing of the catalog.

**How it showed.** After 2,000 snapshots of a table of 128 KiB, another tenant's reserved region gave `FF_FULL`, with four servers of six empty.

**Cause.** A copy lies in its source's shards, but was counted as if it were spread over all.

**Fix.** Copies of up to 32 extents are counted by shard. Once such a pile takes 1/64 of a server, it counts as a pinned region does, both for further copies and for other regions.

**Test.** `AdmissionTest.CopiesOfASmallRegionTakeNoRoomThatAnotherWasPromised`.

**Cost.** Such snapshots are refused once their servers' room is promised, though other servers have some.
