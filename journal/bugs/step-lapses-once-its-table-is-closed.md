# A long step timed out if its table had been closed

**Found by.** Independent testing of snapshots.

**How it showed.** A step wrote through a handle that it dropped, and computed for longer than its job's timeout. Its next write gave `FF_TIMEOUT` in a sound cluster.

**Cause.** An agent stopped renewing its leases when its last writable region closed, and only renewals keep a claim in force.

**Fix.** It renews them while any call is open.

**Test.** `test_a_step_outlasts_its_timeout_though_it_has_closed_its_table`.

**Cost.** None.
