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

Raising alone made a new loss. A manager with two writers skipped the second, whose finalizer then published its part. So the finalizer of a writer which that exit held publishes nothing. At first no finalizer of any open file did, and an unrelated failure then dropped a finished file.
`test_a_close_that_drops_its_file_raises_the_blocks_exception_again` and `test_a_writer_whose_close_was_skipped_after_anothers_raised_publishes_nothing` show the two.

## A `close` that is handed to another thread or task

After `await asyncio.to_thread(file.close)` the closing thread has no exception and no block among its callers, so it published the part.

| option | result |
|---|---|
| Only the thread that opened a file may publish it | pyarrow opens, writes and closes on whichever of its threads is free. |
| Follow the executor's future to whoever waits for it | The work can begin before anybody waits, so it would miss by chance. |
| Any failed block in the process stops any `close` | One request's failure would drop another's file. |
| A failed block stops it if its exit holds the file, among the 10,000 objects nearest to its variables | Built, and narrowed after independent testing, since holding is not asking. A pool's exit holds its queue, so one failed call dropped the finished files of three of five others. One request's rollback dropped the service's log. It also missed a `ParquetWriter`, which holds its file in C++, a manager with many objects, and a block in an asynchronous generator. |
| A failed block stops it if its exit waits for the task, the pool's call or the thread that closes | Chosen. It is the rule for one thread, carried across waits. |

`close` follows the callbacks of its own future or task to the tasks that wait for it, which works in uvloop too, and looks for that future among the variables of the exits under way.
The work that opened a file is exempt. Holding still counts where waiting can't be seen: if the exit's own thread or task opened the file, or if the exit is running and no task waits for the pool's call yet.

A handed-over `close` that raises ends its exit's wait, so the second of two gathered closes found no exit and published its part. The futures that such an exit had are now marked, and their closes raise too.

Waiting carried too far at first. A failed block that let its upload tasks finish dropped all their files, if they closed them by `to_thread`. So the search now ends at the task that opened the file, or that had a pool open it.
A pool's call can begin before its task waits. At opening, the tasks that are running then stand in. The first fix overlooked that race at `close`, and still dropped files in two of nine small programs, so `close` looks for that task again after its search.
One run in 340 then still dropped a file. An exit that was inside `submit` reached the pool's queue, and so held the files of other tasks' calls. The search now stops at a pool's calls, as it does at the pool.

That task's `close` also skips the search of all others. In ms of CPU time, as medians of seven on a busy machine:

| beside | a handed-over `close`, before | after | an `open` in a task, before | after |
|---|---|---|---|---|
| nothing | 1.2 | 1.0 | 1.3 | 1.1 |
| 500 threads, each over 20 calls deep | 31 | 1.3 | 15 | 10 |
| 5,000 tasks | 77 | 1.0 | 1.6 | 1.1 |

A `close` for which no opening task waits still searches them all.

One false match has an expected failure: a thread has a pool close a file, while another thread's failed exit holds that file. Nothing shows who gave the pool that call, and the exit may be about to wait for it.

A false match raises, and stores nothing. A miss does what a local file does. Two kinds remain, each with an expected failure:

- The exit only signals a thread or task that has opened the file itself. That one makes the same calls as a healthy writer which the exit merely joins, and whose file must be stored.
- The block is in a suspended coroutine that is no task of asyncio's, as Trio's are. Only a walk of the whole heap at each `close` could find it.

Refusing such a write before it begins would refuse every writer that has a thread of its own, since nothing is known by then of how it will be closed.
A `close` that comes after the exit has returned is the program's own, as one in an `except` clause is. tests/python/test_fsspec_failed_blocks.py has the cases.
