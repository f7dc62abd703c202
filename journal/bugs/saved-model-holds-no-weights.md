# `torch.save(model)` kept no weights of an embedding

**Found by.** Independent testing of the Python package.

**How it showed.** A model that was saved whole, trained on and loaded had its saved dense layers with the latest rows, and no error.

**Cause.** A table pickles as a handle, which is right for a worker. `torch.save` is a pickle too.

**Fix.** Within `torch.save`, a table whose region belongs to a module stores its rows. They load into a private region, as a deep copy's do. A sealed version
that still exists is opened instead. Nothing but the stack says that `torch.save` is the caller.

**Test.** `test_a_saved_model_has_its_weights`, in tests/python/test_torch_passes.py, which failed before the fix.

**Cost.** Saving reads the whole table, and a loaded one takes its room, unless `persistent=False`.

PyTorch's older format fills its tensors only after all is unpickled, so there the rows are an array in the pickle. Copying in every pickle would
have stopped workers from training one table, which the manual promises.

The first version changed only the module's own references, so a model that also kept the table as an attribute loaded with two. Independent testing found that.
