# A worker read rows early in a region that was still being loaded

**Found by.** Independent testing of the Python package.

**How it showed.** A forked worker's lookups gave versions 1, 1, 2, 3 after 1, 2, 3, 4 had been acknowledged.

**Cause.** "This process may not write it" was taken for "sealed".

**Fix.** A region counts as sealed if it was opened by name, which only a sealed one has, or if this handle sealed it. Forks and pickles carry that
flag. No new C call was needed.

**Test.** `test_a_worker_reads_no_row_early_while_its_parent_loads`, in tests/python/test_store.py. It fails with the package of c4b46dc.

**Cost.** A worker that got its handle before the seal never reads ahead through it.
