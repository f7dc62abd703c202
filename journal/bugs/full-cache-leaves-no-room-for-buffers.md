# A job that took all of its tenant's cache had no room for buffers

**Found by.** The developers.

**How it showed.** Such a job's calls gave `FF_LIMIT` once its threads needed over 8 MiB of buffers. That worked at bdab308, where buffers had no
bound.

**Cause.** Buffers and caches drew on one allowance, and a cache may take all of a tenant's part.

**Fix.** Buffers have an allowance of their own, a quarter of `cache_limit` and at least 512 MiB, shared by `tenant_share`. Past it they use what
caches have left, as before. Holding back part of `cache_limit` would have refused caches that fit today.

**Test.** `Limits.AJobThatTakesAllOfItsTenantsCacheStillHasBuffersUpToALimit`. It fails on the commit before 626f8f8. It replaces the test that
demanded the refusal at 8 MiB, with one of `MemoryCharge` for the order of the two allowances.

**Cost.** A node's jobs may use that much more memory than `cache_limit`.
