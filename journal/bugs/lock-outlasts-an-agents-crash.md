# After an agent's crash, an ended `put` kept its lock for a minute

**Found by.** Independent testing of the operators' tools.

**How it showed.** The next `put` waited as long, and could fail with advice about a node that is gone for good.

**Cause.** A new agent keeps every private region of earlier starts for `reap_after_ms`, and a lock is one.

**Fix.** Once it has run for a lease, so that no write of the last agent can land, it asks which regions of ended processes are locks, and deletes those. One whose holder has come back is left to that session, which outwaits its writes. Other regions keep their time. No message changed.

**Test.** `test_an_ended_puts_lock_goes_soon_after_its_agent_is_back`.

**Cost.** One read of the catalog for each region that an ended process left to an earlier start.
