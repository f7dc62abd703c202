# Checkpoints and copies of a model lacked its embeddings

**Found by.** The developers, who had put it in the manual as a caveat. Independent testing of the Python package added `copy.deepcopy`.

**How it showed.** `load_state_dict` succeeded and left the trained rows in place. A "best model" made by `deepcopy` went on changing.

**Cause.** The weights are no parameters, and a table was copied as a handle.

**Fix.** `state_dict` has `weight` and `adagrad`, so it also loads into PyTorch's own module. Loading writes them back, or compares a sealed table and
refuses other rows. A deep copy of a table that isn't sealed gets a private region.

**Test.** The tests of checkpoints and copies in tests/python/test_torch_passes.py, and `test_a_deep_copy_of_a_writable_table_has_rows_of_its_own` in
test_lifetimes.py. All fail with the package of c4b46dc. An older test trained one table through a deep copy of its module, and now uses a pickle.

**Cost.** `state_dict` reads the whole table, and a copy takes its room in the cluster. Older checkpoints lack the key, so they need
`persistent=False` or `strict=False`.

A table may not fit in local memory, so rows beyond 16 MiB go to an unnamed temporary file, by `write`: a full disk is then an `OSError`, where filling a mapping would be SIGBUS. Raising in `state_dict` was the other choice, and would have broken every training loop that saves its dense layers.
