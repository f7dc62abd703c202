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

## Two cases that no rule can decide

**A thread that is only signalled.** Take a thread that opens a file, writes until an event is set, and calls `close`. In one program the event is set because the work is done, and in another by a failed block's exit. The exit may return, and its exception be freed, before the thread wakes.
At the `close` the two processes can then have the same stacks and the same objects. The first must publish, since its `close` is plain. So any rule publishes in the second too. Only an explicit commit would tell them apart, and a transaction is one.

**A coroutine outside asyncio.** Its failed exit yields a function to a scheduler, which has a pool call it. Nothing that the closing thread can reach refers to the suspended coroutine, so the `close` looks like any other that a pool makes. Only a search of the whole heap, or knowledge of each scheduler, could find it. This is a limit of cost and not a proof.

Both keep their known issue and their expected failure.
