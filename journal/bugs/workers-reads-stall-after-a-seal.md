# A worker's reads stalled after a seal

**Found by.** Independent testing of reads and pins.

**How it showed.** A worker that had inherited a handle before the seal had 5 or 6 reads of 100 take over 100 ms.

**Cause.** Only the sealing handle hears of the seal. The others go on reading under leases, which the agent had stopped renewing.

**Fix.** The agent keeps the leases up if the job had other handles of the region when it was sealed. That left out a worker which makes its first call only after the seal, or follows a restarted agent. So a process that attaches now asks whether the regions that others were loading have been sealed.

**Test.** `Seal.EndsItsRegionsLeasesOnlyIfNoOtherHandleReadsUnderThem` and `PinsTest.AWorkerThatJoinsAfterASealLearnsOfIt`.

**Cost.** Such a job renews leases until it closes the region. Attaching takes one more call for each such handle.
