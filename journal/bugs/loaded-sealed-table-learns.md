# A collection's sealed table learnt after `torch.load`

**Found by.** Loading models that earlier releases had saved.

**How it showed.** An optimizer leaves a collection's sealed tables out. If such a table's version had gone when the model was loaded, the optimizer trained it too.

**Cause.** It then loads as a private region, which can be written.

**Fix.** A module's pickle says which of its tables were sealed, and those never learn. Pickles of 0.3.0 don't say so.

**Test.** `test_a_sealed_table_learns_nothing_though_its_version_has_gone` in tests/python/test_torch_checkpoints.py.

**Cost.** Release 0.3.0 can't load the new pickles.
