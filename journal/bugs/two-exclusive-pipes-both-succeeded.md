# Two calls of `pipe_file(mode="create")` both succeeded

**Found by.** Trying other systems' public bug reports.

**Cause.** The base class looks whether the name exists, and then opens it with "wb". `put_file` does the same.

**Fix.** Both open it with "xb", which the catalog decides.

**Test.** `test_a_creation_replaces_no_file_that_came_after_its_look`.

**Cost.** None.
