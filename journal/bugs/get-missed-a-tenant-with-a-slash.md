# `get` found no folder by its full name if the tenant's name had a slash

**Found by.** Independent testing of the operators' tools, as a lead.

**How it showed.** As the tenant `org/team`, `get org/team/data` gave `FF_NOT_FOUND`, though `put` and `get` of a file took that spelling.

**Cause.** Only what came before the first slash was tried as the tenant's name.

**Fix.** Each slash is tried.

**Test.** `test_a_folders_name_may_begin_with_a_tenant_whose_name_has_a_slash`.

**Cost.** One more listing for each level of a folder's name.
