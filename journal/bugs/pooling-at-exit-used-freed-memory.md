# `ff_pool_rows` in an atexit handler worked in freed memory

**Found by.** Independent testing of writes and bags through the C interface.

**How it showed.** The program died, or the call overwrote what it had allocated since.

**Cause.** The call kept its working memory in a `thread_local` with a destructor, which runs before those handlers. The Python package's lookups had another such variable.

**Fix.** Both use `ThreadSpare`, which keeps it under a pthread key.

**Test.** `ThreadEndTest.CallsAtExitTouchNoMemoryThatTheProgramWasGiven` now pools too. `test_no_library_has_a_thread_local_that_is_destroyed_before_the_atexit_handlers` finds any such variable by the symbol that it needs.

**Cost.** A few calls of pthread's for each lookup. Not measured.
