# Workers that got a filesystem during a transaction dropped every file

**Found by.** Independent testing of the clients.

**How it showed.** A pool's workers wrote files through a filesystem that they were given inside `with files.transaction`. Every `close` succeeded, and no file appeared, even after the transaction.

**Cause.** A pickle or a fork copied the mark of a transaction, so the copy kept its files for a commit that nobody would make.

**Fix.** The mark is the id of the process that began the transaction, and a pickle leaves it out. So a worker publishes at `close`, as a pickle of fsspec's local filesystem does, and may begin a transaction of its own.

**Test.** `test_a_worker_is_outside_its_parents_transaction` and `test_a_pickled_filesystem_is_outside_its_originals_transaction`, which failed before the fix.

**Cost.** None.
