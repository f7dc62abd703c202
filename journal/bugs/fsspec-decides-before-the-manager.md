# A file was dropped though its manager swallowed the exception, and kept after a failed `async with`

**Found by.** Independent testing of fsspec, and a review of its fixes.

**How it showed.** A manager closed its file in an `except` clause, and went on. Nothing was raised or stored. An `__aexit__` that closed a file and passed the exception on replaced a whole file with a part.

**Cause.** `close` decided at once, and at that moment such a manager looks just like a `ParquetWriter` that has failed. And it knew a failed block only by the instruction that calls `__exit__`, while `__aexit__` runs in the `await` after that.

**Fix.** Such a `close` leaves the decision to the manager's result, which a profile function of the thread sees. An error of the publication is raised from the block's end. Each entry of an `ExitStack` is a manager of its own, as in nested blocks.
If the thread has a profile function already, `close` discards the file and raises the block's exception again.

| option | why not |
|---|---|
| `close` always raises | A manager would skip its other writers, and a `ParquetWriter`'s finalizer then publishes its part. |
| Publish when the exception is freed | A finalizer can't raise, and a log can keep the exception. |

**Test.** tests/python/test_fsspec_failed_blocks.py, of which seven cases failed before the fix, and `test_so_does_one_before_it_is_swallowed`. The first was run on Python 3.11 and 3.13.

**Cost.** Until the manager returns, the file isn't there yet, and each of the thread's calls takes a little longer.

**Left.** A `close` on another thread, as by `await asyncio.to_thread(file.close)`, has no exception and no block among its callers. It counts as one that the program has asked for, like one in a `finally`. `test_a_failed_block_may_have_another_thread_close_its_file` is expected to fail.
