# fsspec's `glob("OWN-TENANT/*")` was empty

**Found by.** Independent testing of fsspec.

**How it showed.** It found nothing, though `OWN-TENANT/NAME` could be opened.

**Cause.** `glob` lists the folder before the first wildcard, and the tenant's name alone is no folder.

**Fix.** `glob` matches the rest of such a pattern from the top. Making the name a folder was rejected: no file could then be called `default`, and `rm("default", recursive=True)` would remove every file.

**Test.** `test_a_pattern_may_follow_the_tenants_own_name`, which failed before the fix.

**Cost.** One more open for a pattern that begins with a folder.
