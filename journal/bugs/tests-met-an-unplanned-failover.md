# Tests met a failover that they had not planned

**Found by.** Running the tests of the control plane while one process at a time was stopped for 0.3 to 1 s.

**How it showed.** Tests that compare maps or records found new ones. Tests that destroy servers lost other shards than they expected.

**Cause.** A server that is silent for 300 ms is rightly replaced, and gets its shards back later. The tests took the map for the one that the cluster had started with.

**Fix.** A test that has no failover in it, and needs the map to rest, has a cluster that waits 6 s for a server. One that injects a fault keeps its timing, and first waits until the cluster is healthy.
No assertion about data has changed.

**What was undone.** In `BrokenPath`, `IsNamedUntilItIsMended` and `ABackupThatIsTried…`, one look at the status became a wait of up to 60 s. An independent check found that a flapping server, or a passing disturbance, would then go unseen.
They look once again, so a stall of over 300 ms at that moment can still fail them. That check also holds that the slower clusters, and the repeated calls for a status, are less strict about time. Those stay,
but for the two tests with a fault, which [have their timers back](../loosened-fault-tests.md).

**Cost.** None.
