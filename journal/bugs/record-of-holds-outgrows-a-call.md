# Many processes with many sealed regions kept a whole node from opening any

**Found by.** Independent testing of the operator's tools, by reading.

**How it showed.** In a test of the agent's part alone. With 64 processes that each have 4,096 sealed regions open, the node's record of them took 1.3 MB. A controller takes 1 MiB, and the record goes with every open, of any tenant.

**Cause.** The record names each process's regions, in case the node's roll is lost.

**Fix.** Past half a MiB it names only each tenant's, which the record could already express.

**Test.** `NodeClaims.ManyProcessesWithManyRegionsKeepNobodyFromOpeningOne`.

**Cost.** On such a node, if the roll's files are deleted while its agent is away, a replaced version can go while a process has it open. That process gets `FF_NOT_FOUND`.
