# Deleting a region dropped the revocations that named it

**Found by.** Independent testing of the controllers, by reading.

**How it showed.** A tenant had a grant on `*` and a revocation of one name. After a delete, it could open the next region of that name.

**Cause.** A delete erased every entry with the name, so that grants would not pass on.

**Fix.** It keeps those that give less than the grantee's `*` does, which includes reading under a `*` for writing. Keeping all revocations was
rejected: without a `*` they say nothing, and they would fill the 4,096 places.

**Test.** `ADeletionGivesNobodyMoreRightsToTheNextRegionOfThatName`, in tests/controller/catalog_test.cpp. It fails in a build with the fix's lines
taken out.

**Cost.** Such an entry keeps its place until `*` is revoked.
