# Loading a `state_dict` undid a change to one of two tied modules

This fix has since been replaced by [states that store their writes](../copies-and-views.md).

**Found by.** Review of the code.

**How it showed.** Two modules had one table, or a model had one module twice. After `state["0.weight"] += 5` and `load_state_dict(state)` the table was as before, with no error.
A change that was not loaded stopped only the module that had given the copy out, and raised there even once the other had loaded it.

**Cause.** Each module made its own copy, and the last to be loaded won. In PyTorch tied weights are one tensor.

**Fix.** One call of `state_dict` gives one tensor for each writable table, and every module of that table watches it. The call is known by the outermost frame's dict of metadata.
Its `destination` would not do: a program may pass the same one again after training, and would get old rows. Sealed tables stay apart, since loading only compares them.

**Test.** tests/python/test_torch_ties.py. Its first three tests fail without the fix.

**Cost.** A tied table is now read and saved once. `safetensors.torch.save_file` refuses shared tensors, so the changelog has a step for it.

**Missed at first.** Independent testing found the same loss with `{"encoder": encoder.state_dict(), "decoder": decoder.state_dict()}`. A module now takes the table's latest copy from another call too, if it has not given that out
itself and the table still has those rows, which costs a read to compare. Two calls on one module still give two copies, since a program may keep the first to go back to.
`test_a_change_is_loaded_though_each_module_has_its_own_state`, and the test after it.
