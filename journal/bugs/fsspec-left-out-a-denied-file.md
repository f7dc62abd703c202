# fsspec's recursive calls left out a file whose grant was revoked

**Found by.** Independent testing of the connectors.

**Cause.** `exists` is false for another tenant's name without a grant, since that name is free for a folder of one's own. The base class drops such a name from a list.

**Fix.** `expand_path` raises PermissionError for a name that it would drop and that is denied.

**Test.** `test_a_file_that_is_denied_is_not_left_out_of_a_copy`.

**Cost.** One more lookup for each name that is dropped.
