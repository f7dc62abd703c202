# A close in an exception's handler stored nothing

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** In an `except` clause, a file that was closed inside its `with` block was missing until the block ended.

**Cause.** Any exception that was being handled passed for the block's own.

**Fix.** The block notes the one that was being handled when it began.

**Test.** `test_a_close_publishes_while_an_earlier_exception_is_handled`, in tests/python/test_fsspec_closing.py.

**Cost.** None.
