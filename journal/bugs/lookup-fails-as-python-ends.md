# A lookup in a finalizer raised as Python ended

**Found by.** Independent testing of [the check for lost writes](write-through-a-row-is-dropped.md), which caused it.

**How it showed.** A global's `__del__` that added to a row stored nothing, with no message, if the program had a logging handler of its own class.

**Cause.** Such a finalizer runs after Python has emptied the modules, and the check of its code needs several.

**Fix.** The check is left out once Python is ending, when nobody would see its refusal.

**Test.** `test_a_lookup_works_in_a_finalizer_that_runs_after_modules_are_emptied`, in tests/python/test_lifetimes.py.

**Cost.** None.
