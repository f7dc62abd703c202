# Revocations of deleted regions filled a tenant's table of grants

**Found by.** Review of the code.

**How it showed.** A revocation that gives less than the grantee's `*` [outlasts its region](deletion-drops-named-revocations.md). After 4,096 such names, each further `region revoke` or `region grant` of a new name gave `FF_LIMIT`, in words that
spoke only of grants. The entries could be dropped only by revoking `*`, since a command that names a region was refused once that was deleted.

**Cause.** Nothing could name an entry without its region.

**Fix.** `region grant` takes the name of such an entry, and drops it if it gives what `*` does. It can't give more, so no grant passes to a later region. The refusal says that nothing has changed, how many entries are of deleted regions, and both ways out.

**Test.** `CatalogTest.RevocationsOfDeletedRegionsCanBeDroppedOnceTheyFillTheTable`.

**Cost.** None.

**Not chosen.** Dropping the oldest entry would silently open the next region of that name. A larger table doesn't fit in one of etcd's values.
