# A worker's reads stalled after a seal

**Found by.** Independent testing of reads and pins.

**How it showed.** A worker that had inherited a handle before the seal had 5 or 6 reads of 100 take over 100 ms.

**Cause.** Only the sealing handle hears of the seal. The others go on reading under leases, which the agent had stopped renewing.

**Fix.** The agent keeps the leases up if the job had other handles of the region when it was sealed. A worker that was forked before the seal, and makes its first call only after it, still stalls.

**Test.** `Seal.EndsItsRegionsLeasesOnlyIfNoOtherHandleReadsUnderThem`.

**Cost.** Such a job renews leases until it closes the region.
