# fsspec's `glob("OWN-TENANT/*")` was empty

**Outcome.** The fix below has been deleted, with its guards. Independent testing took what `glob` had found to another filesystem object, which removed all of the tenant's files. A pattern's first part is again only a folder: `test_a_pattern_finds_nothing_once_its_folder_of_the_tenants_name_has_gone`. Programs that want the tenant's own files write `/*`.

**Found by.** Independent testing of fsspec.

**Cause.** `glob` lists the folder before the first wildcard, and the tenant's name alone is no folder.

**Tried.** `glob` matched the rest of such a pattern from the top. Independent testing of that fix then emptied a real folder of the tenant's name with `rm("acme/*", recursive=True)`.
The folder went with its last file, so the same call again removed every region of the tenant. Keeping it from `rm` alone would not do, since programs remove what `glob` gives them.

**Fix.** `glob` matches from the top, and the filesystem that has done so refuses from then on to remove or move a name that begins with the tenant's, unless there is such a folder. Keeping an emptied folder would cost each removal two more calls, and miss other programs' removals.

**Test.** `test_a_pattern_may_follow_the_tenants_own_name`, `test_emptying_a_folder_of_the_tenants_name_twice_removes_nothing_else` and `test_what_a_pattern_finds_once_its_folder_has_gone_stays_where_it_is`.

**Cost.** A pattern with a wildcard in its second part takes one more call. Names that are taken to another filesystem are plain full names there.
