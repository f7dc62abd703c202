# A delete beside a publisher cut nobody off

**Found by.** Independent testing of the controllers.

**How it showed.** `region delete NAME` succeeded while the owner kept publishing versions. A grantee still read its old version, and its grant still
opened the name.

**Cause.** The name was resolved to an id in one call and removed in another. If it was replaced in between, only that version went.

**Fix.** A record has a lineage: the id of the first version under its name, which each replacement inherits. A delete resolves and removes the
lineage. Removing by bare name would let a retry take a successor. Records of earlier releases have lineage 0, and so do their replacements, so the
owner and name are compared too.

**Test.** `ADeletionTakesTheNamesLatestVersionAndNoLaterRegion`, in tests/controller/catalog_test.cpp, fails in a build that removes only the resolved
version. `VersionsThatWereStoredWithNoLineageStayTogether` covers old records.

**Cost.** One number in each region's record.
