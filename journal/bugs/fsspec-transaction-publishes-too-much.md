# A transaction published open files, and kept copies when it failed

**Found by.** Independent testing of fsspec.

**How it showed.** A text file that was still open became empty, and `copy` outlasted a failed transaction.

**Cause.** The transaction committed every file that it knew, and `cp_file` passed it by.

**Fix.** It raises and publishes nothing while one of its files is open. Within it, a copy is one of its files.

**Test.** `test_a_transaction_publishes_nothing_while_one_of_its_files_is_open`, in tests/python/test_fsspec_closing.py.

**Cost.** A copy within a transaction goes through `$TMPDIR`.
