# Renaming a region with thousands of grants stalled the catalog

**Found by** independent testing of the operator's tools.

**How it showed.** With 4,000 grants on a region, its renaming took 3.3 s, and another tenant's `store` 3.1 s, against 0.02 s.

**Cause.** For each grant, the renaming searched all the others up to three times. So it did once more for each revocation that followed the region.

**Fix.** Each is indexed by grantee, in one pass.

**Test.** `CatalogFoldersTest.ARenamingTakesLessWorkThanASearchOfTheGrantsForEachGrantee` compares the two in its thread's own time. The catalog's random histories check the rules.

**Cost.** None.
