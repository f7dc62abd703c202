# An unlink succeeded and left the name

**Found by.** Independent testing of the catalog.

**How it showed.** `ff_unlink` of a region that 60 tenants might read returned success. The name stayed, and all of them still opened it.

**Cause.** The catalog refused with `FF_LIMIT`, since each grantee's record had to change. The agent compared each part of the reply with `false`, and so took a refusal for success.

**Fix.** The agent passes each part's refusal on. The limit on grantees [is gone too](grants-outgrow-a-commit.md).

**Test.** `RepeatsTest.AnUnlinkThatTheCatalogRefusesFails`.

**Cost.** None.
