# A failed `async with` published a part of an fsspec file

**Found by.** A review of the fixes to fsspec.

**How it showed.** An `__aexit__` that closed a file and passed the exception on replaced a whole file with a part.

**Cause.** `close` knew a failed block only by the instruction that calls `__exit__`, while `__aexit__` runs in the `await` after that.

**Fix.** It looks back past that `await`, so both kinds of block have one rule.

**Test.** `test_an_asynchronous_block_publishes_unless_it_fails`, which failed before the fix.

## A manager that closes, and then swallows the exception

It looks just like a `ParquetWriter` that has failed, so its file was dropped in silence.

| option | result |
|---|---|
| Wait for the manager's result, which a profile function sees, and publish if it swallows | Built, and undone after independent testing. A manager that closes the file and removes it if it exists found nothing, and the part appeared afterwards. |
| Publish when the exception is freed | A finalizer can't raise, and a log can keep the exception. |
| Publish at every `close` | Built. 40 cases that protect a whole file failed. |
| `close` raises the block's exception again | Chosen. A `close` that returns has not dropped its file, and a manager that passes the exception on gives the same one as before. |

Raising alone made a new loss. A manager with two writers skipped the second, whose finalizer then published its part. So a finalizer's `close` publishes no file that was open when another's raised.
`test_a_close_that_drops_its_file_raises_the_blocks_exception_again` and `test_a_writer_whose_close_was_skipped_after_anothers_raised_publishes_nothing` show the two.

## A `close` that is handed to another thread or task

After `await asyncio.to_thread(file.close)` the closing thread has no exception and no block among its callers, so it published the part.

| option | result |
|---|---|
| Only the thread that opened a file may publish it | pyarrow opens, writes and closes on whichever of its threads is free. |
| Follow the executor's future to whoever waits for it | The work can begin before anybody waits, so it would miss by chance. |
| Any failed block in the process stops any `close` | One request's failure would drop another's file. |
| A failed block stops it if its exit holds the file | Chosen. `close` looks at the other threads' stacks and at the waiting tasks. If one is in such an exit, it searches the 10,000 objects nearest to that exit's variables. |

A false match raises, and stores nothing. A miss does what a local file does. It misses a file that the exit reaches only through a module, a class or a queue's reader, and the tasks of an event loop that isn't asyncio's own.
A `close` that comes after the exit has returned is the program's own, as one in an `except` clause is.
`test_a_close_that_is_handed_over_publishes_unless_its_block_fails` has the cases.
