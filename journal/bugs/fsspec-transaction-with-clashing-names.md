# A transaction with a file below another published a part

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** Of "z", "a" and "a/c", two appeared.

**Cause.** The catalog refuses such a name only once the other is published.

**Fix.** The transaction compares its own names first. Debian's fsspec ignored `transaction_type`, so the filesystem now makes its transaction itself.

**Test.** `test_a_transaction_whose_names_clash_publishes_nothing`, in tests/python/test_fsspec_closing.py.

**Cost.** None.
