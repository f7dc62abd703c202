# `flatten_optimizer_state_dict` refuses an optimizer that has states (open)

**Found by.** Independent testing of checkpoints.

**How it shows.** PyTorch raises `NotImplementedError` for our Adagrad, RowWiseAdagrad and Adam. Nothing is saved or lost. SGD, and states that aren't flattened, work.

**Cause.** A switch's state has a list with an entry for each table, and PyTorch flattens only numbers, tensors and dictionaries.

**Fix.** None was tried. A dictionary would change the keys of every checkpoint that exists.

**Test.** `test_a_state_of_rows_can_be_flattened` is expected to fail.
