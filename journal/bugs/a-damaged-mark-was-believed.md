# A damaged mark made sound records count as lost

**Found by.** Independent testing of the core.

**How it showed.** One bit of `controller-0.mark` flipped, and the cluster refused to start: "etcd has lost this cluster's records". Damage to `agent-0.life` likewise stopped its agent.

**Cause.** Neither file had a checksum.

**Fix.** Both have one. A file that fails it counts as missing, as on a new disk.

**Test.** `DisksTest.AMarkOrALifeSignThatIsDamagedIsNotBelieved`.

**Cost.** Each file is 8 bytes longer. Shorter ones are still read.
