# A tenant that was over its quota couldn't lock a file on the mount

**Found by.** Independent testing of the fix for locks between mounts, which caused it.

**How it showed.** After a quota was lowered, a read-only SQLite query gave "disk I/O error".

**Cause.** A lock is an empty region, and a tenant that was over its quota could make none.

**Fix.** What takes no blocks is never over the quota.

**Test.** `test_a_tenant_that_is_over_its_quota_can_lock_a_file`.

**Cost.** None.
