# A frozen `Embedding` went on training its own parameters

**Found by.** Independent testing of the Python package.

**How it showed.** A subclass with a projection changed after `requires_grad_(False)`, with no error.

**Cause.** The method froze the table, and never called PyTorch's own.

**Fix.** It does.

**Test.** `test_its_own_parameters_freeze_and_thaw_with_it`, in tests/python/test_torch_passes.py. It fails without the fix.

**Cost.** None.
