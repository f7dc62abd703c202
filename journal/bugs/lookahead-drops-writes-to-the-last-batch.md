# `Lookahead` dropped a program's writes if it also wrote to its previous batch

**Found by.** Independent testing of the Python package.

**How it showed.** A program made four passes over the rows of one array, and added to the previous step's batch in each step. Sums came out too small, with no error.

**Cause.** An array that was written in its step, changed again and then came again was taken for one that the iterator refills. From then on the program got copies. But the second write was its own too.

**Fix.** That inference is deleted. With one thread, the iterator's writes to a waiting batch are seen as they happen, so it was never needed. The cases that raised still do.

**Test.** `test_a_program_may_write_to_its_last_batch_too`, in tests/python/test_lookahead.py. It fails without the fix.

**Cost.** None.
