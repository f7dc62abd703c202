# A removed tenant's open step blocked the owner's snapshots

**Found by.** Independent testing of the catalog.

**How it showed.** A grantee stayed within `job.step()`. The owner's snapshots still timed out 50 s after the grant was revoked and the tenant removed.

**Cause.** The agent ended the job's writes, but kept its open call, and so went on renewing that call's claim.

**Fix.** Whatever forbids a job to write a region also fails its open calls that have written there, and the agent tells snapshots that they have ended. That covers a grant that becomes read-only too.

**Test.** `test_a_step_that_has_lost_its_right_fails_and_holds_up_nothing`.

**Cost.** Such a step's further writes fail, and its end gives `FF_WRITE_UNKNOWN`, since a snapshot may have divided it.
