# A pickled table of bare rows could change its rows

**Found by.** Independent testing of the clients and connectors.

**How it showed.** A log of serialized arrays had 1,048,576 rows, and 4,096 in a worker, shifted by a header.

**Cause.** The pickle held the constructor's arguments, so the worker guessed the layout again from the region's present bytes.

**Fix.** Pickles and copies carry the layout.

**Test.** `test_a_copy_of_bare_rows_keeps_their_layout`, in tests/python/test_lifetimes.py. It fails with the package of c4b46dc.

**Cost.** None. Unpickling reads nothing now.
