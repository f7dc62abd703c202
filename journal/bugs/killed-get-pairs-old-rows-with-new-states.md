# A killed `get` paired a table's old rows with its new states

**Found by.** Independent testing of the fixes to `get` and `put`.

**How it showed.** A `get` over an earlier copy was killed in its last 0.1 s. `put` took the folder, and training went on from a checkpoint that never was.

**Cause.** The states' file is replaced before the table's, and `put` compared only the table's size.

**Fix.** The states' footer has a checksum of the table's file, which `put` checks before it copies anything. If a table no longer has states, `get` removes their file only after it has replaced the rows, so that no kill leaves the old rows bare.
No release has such files, so their format keeps its number.

**Test.** `test_put_refuses_the_new_states_and_old_rows_that_a_killed_get_leaves`, in tests/python/test_torch_folder_copies.py. It failed before the fix.

**Cost.** `put` reads a trained table's file twice. A table that has been edited locally can be put only without its states.
