# What release 0.2 pickled didn't load

**Found by.** Independent testing of upgrades.

**How it showed.** A pickled table, or a whole model from `torch.save`, raised `TypeError` after the upgrade to 0.3.0.

**Cause.** Such pickles name `_join`, which had lost its third argument. The test of old models built only a module's state.

**Fix.** It takes that argument again, and ignores it. A module of that release with no `lr` [loads idle](old-pickles-froze-or-broke.md), since its first backward pass otherwise raised that nothing trains it.

**Test.** `test_a_pickle_of_release_0_2_is_loaded` in tests/python/test_torch_checkpoints.py, and `test_a_model_that_release_0_2_saved_is_loaded` in test_torch_recipes.py. Models that the real 0.2.2 and 0.3.0 had saved, the latter with its optimizers, were also loaded and trained.

**Cost.** None.
