# A transaction didn't cover the files that were opened by URL

**Found by.** Independent testing of fsspec.

**How it showed.** `fsspec.open(URL, "wb")` or pandas' `to_csv(URL)` replaced a file within a transaction that then raised.

**Cause.** With other protocols those calls get the cached filesystem that has the transaction. Here each makes a new one, so that it has its own versions.

**Fix.** A filesystem that is made while its thread has a transaction open on the same job adds its files to that one, until it ends.

**Test.** `test_a_transaction_covers_the_urls_that_are_opened_in_it`, in tests/python/test_fsspec_closing.py.

**Cost.** Such a file now appears at the transaction's end. One that is to appear at once needs a filesystem from before the transaction.
