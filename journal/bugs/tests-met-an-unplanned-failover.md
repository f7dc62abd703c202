# Tests met a failover that they had not planned

**Found by.** Running the tests of the control plane while one process at a time was stopped for 0.3 to 1 s.

**How it showed.** Tests that compare maps or records found new ones. Tests that destroy servers lost other shards than they expected.

**Cause.** A server that is silent for 300 ms is rightly replaced, and gets its shards back later. The tests took the map for the one that the cluster had started with.

**Fix.** A test that has no failover in it, and needs the map to rest, has a cluster that waits 6 s for a server. One that injects a fault keeps its timing, and first waits until the cluster is healthy.
`BrokenPath` waits for its victim to be down, since that is let in again while another server is late. No assertion about data has changed.

**Cost.** None.
