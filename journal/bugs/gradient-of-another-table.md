# A copied gradient stepped the table that it came from

**Found by.** Independent testing of the Python package.

**How it showed.** After `twin.grad = model.grad.clone()`, the twin's optimizer changed the first model's table, and left its own alone.

**Cause.** A gradient names its table, and the optimizer went by that name.

**Fix.** A step raises, before any table changes, if a module's gradient is of a table that the module doesn't have.

**Test.** `test_a_gradient_that_is_copied_to_a_twin_steps_no_table`.

**Cost.** None.
