# `region delete` of a listed name took another tenant's region

**Found by.** Independent testing of the operators' tools.

**How it showed.** `tenant add /research` was accepted, and `region list` printed `/research/data`. Deleting that took the tenant `default`'s `research/data`.

**Cause.** Only regions' names were checked for empty parts, and a leading slash means `default`.

**Fix.** A new tenant's name is checked too. If a stored tenant has such a name, a command refuses what could be read both ways.

**Test.** `test_no_new_tenants_regions_are_listed_as_if_they_were_anothers`. The refusal for a stored tenant has no test.

**Cost.** Such a stored tenant's regions can be deleted only by id, or by its own programs, and can't be granted or revoked by name.
