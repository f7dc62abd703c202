# A failed `async with` published a part of an fsspec file

**Found by.** A review of the fixes to fsspec.

**How it showed.** An `__aexit__` that closed a file and passed the exception on replaced a whole file with a part.

**Cause.** `close` knew a failed block only by the instruction that calls `__exit__`, while `__aexit__` runs in the `await` after that.

**Fix.** It looks back past that `await`, so both kinds of block have one rule.

**Test.** `test_an_asynchronous_block_publishes_unless_it_fails`, which failed before the fix.

**Cost.** An asynchronous manager that closes its file, and only then swallows the exception, now drops it as any other does.

**Left.** `test_so_does_one_before_it_is_swallowed` is still expected to fail.

| option | why not |
|---|---|
| Wait for the manager's result, which a profile function sees, and publish if it swallows | Built, and undone after independent testing. A manager that closes the file and removes it if it exists found nothing, and the part appeared afterwards. |
| `close` raises | A manager would skip its other writers, and a `ParquetWriter`'s finalizer then publishes its part. |
| Publish when the exception is freed | A finalizer can't raise, and a log can keep the exception. |

A `close` on another thread, as by `await asyncio.to_thread(file.close)`, has no exception and no block among its callers, so it publishes. `test_a_failed_block_may_have_another_thread_close_its_file` is expected to fail.
