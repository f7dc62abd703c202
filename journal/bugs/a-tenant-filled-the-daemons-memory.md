# A tenant could fill each kind of daemon's memory

**Found by.** Independent testing of the isolation of tenants.

**How it showed.** Sixty unfinished snapshots of a 16 MiB table grew a server of 128 MiB by over 500 MiB. A program that overwrote the counts in its shared memory took 85 MiB of the agent's for each job. The marks of 86,000 checkpoints took a controller to 1.3 GB.

**Cause.** Each mark was compared with the server's free room by itself. The agent looked at as many channels and request buffers as a program announced. Each folder of checkpoints was a series of the metrics.

**Fix.** All marks share the free room, and the tenant that keeps the most loses its largest cut. A tenant has about 1,000 cuts on a node, and further ones wait their turn.
Beyond a job's first 512, the agent looks only at channels and request buffers that the tenant has paid 16 KiB for. The metrics have a tenant's 256 oldest folders. The server now grows by 68 MiB.

**What failed.** Adding the charge for a channel to that for its buffers. The thread that reached the limit then timed out unseen, where it is to get `FF_LIMIT`. So what a job pays for its channels' buffers counts towards the channels.

**Test.** `Cutting.ManyMarksKeepNoMoreThanTheFreeRoomAndTheirTenantAloneLosesSome`, `JobRights.ATenantsSnapshotsTakeTurnsOnceTheyAreTooMany`, `MemoryCharge.LetsTheAgentLookOnlyAtChannelsThatArePaidFor` and `CatalogTest.ATenantsMarksOfCheckpointsMakeABoundedNumberOfMetrics`.

**Cost.** If a tenant has used up all its memory on a node, a job's calls on channels or request buffers beyond those 512 time out. Speed was not measured: a job with up to 16 of each runs the same code as before.
