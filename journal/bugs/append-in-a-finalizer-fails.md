# An `append` in a finalizer failed as Python ended

**Found by.** Independent testing of the Python package.

**How it showed.** It raised `ImportError`, which a finalizer only prints, and added no row.

**Cause.** NumPy's `ctypes.data` imports a module each time.

**Fix.** A region's writes take the address from `__array_interface__`.

**Test.** `test_a_finalizer_can_append_to_a_table_once_nothing_can_be_imported`, in tests/python/test_lifetimes.py. Its program raised before the fix.

**Cost.** None.
