# A restore overwrote another table, or left the right one as it was

**Found by.** A review of the design, and then independent testing.

**How it showed.** After a checkpoint of `/default/emb`, `restore` overwrote `emb`. After one of `/search/weights` and a grant from the tenant `search`, it overwrote that tenant's table. A deleted table in a folder that had a tenant's name could not be made again. The folder `default/run` made an own folder `default/`, which hid the tables.

**Cause.** A checkpoint kept its tables' names as they were typed, less the leading slash. What such a name means depends on which folders and tenants exist.

**Fix.** The catalog resolves each name once, and `.whole-COUNT` lists each table as the tenant's own or as another's. An older checkpoint has no list, so an unclear name is followed only to a table that its copy is related to.

**Test.** `test_an_own_folder_is_never_taken_for_a_tenant`, `test_a_name_that_has_changed_owners_is_not_overwritten`, `test_names_may_begin_with_the_tenants_own`, `test_what_the_eighth_release_left_unclear_or_half_restored_spoils_nothing`.

**Cost.** A checkpoint takes one more block of the quota for each 4 KB of names.
