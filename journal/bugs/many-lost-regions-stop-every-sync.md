# Over 4,096 lost regions stopped every `sync`

**Found by.** Independent testing of the operator's tools.

**How it showed.** A power cut took 6,000 files that were not yet on disk. Every tenant's `sync` then timed out, and `region list` showed no loss for 1,904 of them.

**Cause.** A heartbeat listed 4,096 lost regions, and called all later seals unwritten.

**Fix.** A longer list is spread over several heartbeats under one map. The controllers use it once they have every page.

**Test.** `Disks.AnyNumberOfLostRegionsIsListedAndHoldsUpNoOtherSync`.

**Cost.** While so many regions are lost, a `sync` takes up to two more heartbeats for each 4,096.
