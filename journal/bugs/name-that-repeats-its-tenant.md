# A region that was created as OWN-TENANT/OWN-TENANT/NAME could not be opened by that name

**Found by.** Independent testing of `put`.

**How it showed.** It landed at `OWN-TENANT/NAME`, and the name that it was made by gave `FF_NOT_FOUND`.

**Cause.** The first part was read as the tenant. The region then made a folder of that name, after which the first part meant the folder.

**Fix.** The catalog reads such a name as wholly the tenant's own, as it does once the folder exists. So it means one region before and after. `put` no longer has a rule of its own for it.

**Test.** `test_a_region_that_repeats_it_is_found_where_it_was_made`, which failed before the fix.

**Cost.** None. No region can have had the other reading, since it would have made the folder.
