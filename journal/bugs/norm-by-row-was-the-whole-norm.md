# A gradient's norm along an axis was its whole norm

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** Scaling each of four rows to a norm of 1 gave half of PyTorch's step.

**Cause.** `dim` was ignored.

**Fix.** It raises, since the switch's axes aren't the table's.

**Test.** `test_a_gradient_refuses_what_it_cannot_do_as_a_parameters_would` in test_torch_gradients.py.

**Cost.** None.
