# A keyed state of 0.8.0 didn't load into a wrapped model

**Found by.** Independent testing of the fix that added `weight_seed`, which caused it.

**Cause.** For a model in `DistributedDataParallel`, `set_model_state_dict` requires every name that the module lists.

**Fix.** The seed is listed only if the state that is being loaded has one.

**Test.** `test_a_wrapped_model_loads_a_keyed_state_of_release_0_8`.

**Cost.** None.
