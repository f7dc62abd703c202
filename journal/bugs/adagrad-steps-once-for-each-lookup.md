# Adagrad took a step for each lookup

**Found by.** Independent testing of the Python package.

**How it showed.** A model that called one `Embedding` twice had 83 of 500 rows off after one pass, by more than a whole step.

**Cause.** Each lookup's hook updated the table by itself, so a row in both got two normalised steps.

**Fix.** Hooks hand their gradients to the pass (python/fairfetch/_passes.py), whose last callback sums them by table and takes one step. Tables are
told by their region's id, so two modules or two openings count as one. Only PyTorch's engine holds the pass, so one that fails is freed with its
gradients, and none is applied.

**Test.** `test_lookups_of_one_pass_make_one_step` and `test_a_pass_that_fails_leaves_no_gradient`, in tests/python/test_torch_passes.py. They fail
with the package of c4b46dc, but for plain SGD. `test_one_id_with_padding` covers an `IndexError` for an id with no axis, which the same testing saw.

**Cost.** A pass holds all its tables' gradients until it ends. Several lookups of a table now make one update.
