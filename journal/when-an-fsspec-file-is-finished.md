# When an fsspec file is finished

Libraries call `close` on success and on failure alike, and a file that is published replaces a whole one. Four ways were known to publish half of a file: a dropped writer, Python 3.15, a thread that a failed exit only signals, and a coroutine outside asyncio.

**What must hold.** A plain `close`, and a `with` block that succeeds, publish. Anything else leaves the old version.

| rule | outcome |
|---|---|
| A `close` during any exception that is newer than the file gives up | Not built. It needs no bytecode on one thread, but refuses a plain `close` in an `except` clause, which programs use to keep what they have. It says nothing of other threads. |
| A frame called `__exit__` with an exception among its arguments is a failed exit | Not built. It misses exits in C, and an `__aexit__` that returns another's awaitable. |
| Add 3.15's instructions to the list | Ruled out, since each release could need more. |
| An exit lasts from its call to the branch on its result | Chosen. The language defines that branch, so no list is left. A process tries it once, and refuses to write if it fails. |
| No finalizer finishes a file | Chosen. A finalizer runs whether or not the program has finished, so it is never evidence. |

Independent testing showed that the last rule is not met as it stands, in both directions:

- fsspec finishes a `zip://` archive only in its filesystem's finalizer, so a block that succeeded stored nothing. That was worse than the bug, so a filesystem's finalizer counts as a plain `close` again.
- A finalizer is known by three signs, and some show none: one in C, such as a `TextIOWrapper` over Arrow's stream, or `weakref.finalize`, which libraries also call as their plain `close`. `simplecache::` uploads a failed block's half as a new file, on any filesystem. These are a known issue.

## Two more cases

**A thread that is only signalled.** Take a thread that opens a file, writes until an event is set, and calls `close`. In one program the event is set because the work is done, and in another by a failed block's exit. The exit may return, and its exception be freed, before the thread wakes.
At the `close` the two processes can then have the same stacks and the same objects. The first must publish, since its `close` is plain. So any rule publishes in the second too. Only an explicit commit would tell them apart, and a transaction is one.
The reviewer found this sound for rules that look only at the moment of the `close`. In the expected failure the exit still waits for the thread, and there it looks like one that joins a healthy writer, which `test_a_failed_block_drops_no_file_that_it_does_not_hold` requires to publish.

**A coroutine outside asyncio.** Its failed exit yields a function to a scheduler, which has a pool call it. Nothing that the closing thread can reach refers to the suspended coroutine, so the `close` looks like any other that a pool makes. We thought that only a search of the heap, or knowledge of each scheduler, could find it. The reviewer showed that wrong: a file could keep the coroutine frames that are on the stack when it is opened or written, and ask each at its `close`. That is left to try. It would still miss a coroutine that hands over all its calls.

Both keep their known issue and their expected failure.
