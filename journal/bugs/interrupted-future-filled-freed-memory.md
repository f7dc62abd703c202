# Ctrl-C in `take_async` left a read that filled freed memory

**Found by.** Independent testing as a newcomer, in an interpreter that outlives Ctrl-C.

**How it showed.** After an interrupt, a table's rows appeared in arrays that the program made next.

**Cause.** The arrays were tied to the read only once it had started. An interrupt in between dropped them, while its traceback kept the read going.

**Fix.** The place for an `ff_reading` can be had only by handing over the arrays, so no read starts before its owner keeps them. The loaders' reads had the same order, and now go the same way.

**Test.** `test_a_read_that_is_interrupted_as_it_starts_keeps_its_array`.

**Cost.** One more call in Python for each started read. Not measured.
