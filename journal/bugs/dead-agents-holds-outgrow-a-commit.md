# A dead agent's list of versions could outgrow a commit

**Found by** a reading of the catalog.

**How it showed.** It was never seen. With about 300,000 replaced versions that one dead or silent agent may hold, etcd would have refused their record for good.

**Cause.** Only the list of processes had a bound.

**Fix.** The catalog lists the newest 90,000, and doubts all older ones by one number in the node's record.

**Test.** `CatalogTest.ADeadAgentsHoldsOnManyVersionsFitInACommitAndNoneIsFreed`.

**Cost.** Those older ones stay until their room is needed.
