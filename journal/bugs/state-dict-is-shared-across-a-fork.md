# A large `state_dict` was shared across a fork

**Found by.** Independent testing of the Python package.

**How it showed.** A forked worker zeroed its `state_dict` of a 20 MiB table, and the parent then loaded zeros from its own.

**Cause.** A copy over 16 MiB was a shared mapping of its temporary file.

**Fix.** The mapping is private. It reserves no swap, so that a table may still be larger than local memory.

**Test.** `test_a_forked_worker_has_a_state_dict_of_its_own`, in tests/python/test_torch_passes.py, which fails without the fix.

**Cost.** The pages of a copy that a program changes take memory, where they went to the file. With `vm.overcommit_memory=2` the whole copy counts as committed.
