# A finalizer's write to a table failed as Python ended

**Found by.** The release tests, after [the mending of spare room](lost-spare-room-spoiled-a-table.md), which caused it.

**How it showed.** A global's `__del__` stored nothing.

**Cause.** Each write called `isinstance`, though Python may have emptied its builtins by then. A write to a slice also imported a module, which fails even earlier.

**Fix.** A write needs neither. An `append` in such a finalizer still raises `ImportError`, as it did before, since NumPy imports a module for it.

**Test.** `test_a_finalizer_can_write_a_slice_once_nothing_can_be_imported`, and `test_a_lookup_works_in_a_finalizer_that_runs_after_modules_are_emptied`.

**Cost.** None.
