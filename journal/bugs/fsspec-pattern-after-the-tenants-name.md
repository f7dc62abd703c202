# fsspec's `glob("OWN-TENANT/*")` is empty (open)

**Found by.** Independent testing of fsspec.

**Cause.** `glob` lists the folder before the first wildcard, and the tenant's name alone is no folder.

**Tried.** `glob` matched the rest of such a pattern from the top. Independent testing of that fix then emptied a real folder of the tenant's name with `rm("acme/*", recursive=True)`.
The folder went with its last file, so the same call again removed every region of the tenant. The fix was undone. Keeping it from `rm` alone would not do, since programs remove what `glob` gives them.

**Test.** `test_a_pattern_may_follow_the_tenants_own_name` is expected to fail. `test_emptying_a_folder_of_the_tenants_name_twice_removes_nothing_else` has the loss.
