# `torch.distributed.checkpoint` lost the count of steps, and its helpers raised

**Found by.** Independent testing of training.

**How it showed.** The first step after resuming was 6 times too large with a decaying Adagrad, and 1.41 times with Adam. `get_model_state_dict` raised `AttributeError`.

**Cause.** The count was an integer, which can't be loaded in place, so the loader put it under another key. The helpers follow each key of a state through attributes, and load a wrapped model by its parameters' names.

**Fix.** The count is a tensor, and that of an older checkpoint is taken from the other key. States are matched by the saved groups' keys, which may be names.
The modules answer the helpers' hook `_fqn_modifiers`, and while those load they list their tables in place of their switch.

**Test.** `test_a_distributed_checkpoint_resumes_exactly` in tests/python/test_torch_checkpoints.py, `load_through_the_wrapper` in test_torch_ranks.py, and `test_the_helper_of_distributed_checkpoints_gives_a_state`, which was an expected failure.

**Cost.** A saved `"step"` is a tensor.
