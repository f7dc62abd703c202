# A module with `persistent=False` ignored a `weight`

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** `functional_call` with weights of 1 gave the table's rows.

**Cause.** The check went by the keys of the module's state, and such a module has none.

**Fix.** Every module raises.

**Test.** `test_other_weights_are_not_ignored`.

**Cost.** A subclass with `persistent=False` must give a parameter of its own another name than `weight`.
