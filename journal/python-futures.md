# A started read as a Future

`table.take_async` must give a `concurrent.futures.Future`, and the read must stay a prefetch until someone waits. A usual Future is completed by another thread. One that woke for every read would take the GIL from
a program that is computing, which is the very program that starts reads early. It also couldn't tell waiting from not waiting.

So whoever asks collects the read. `done` polls, and `result` waits in the library, which makes the read demand. A thread is used only for a timeout, a callback, or `concurrent.futures.wait` and `as_completed`.
Those two call no method of a Future: they add themselves to its private list `_waiters`, so that is a property here. A test waits in each of these ways, and would time out on a Python that changed it. The design with a thread for every read was not timed.

Microseconds for a call on cached rows of 128 bytes, the best of seven turns on a busy machine:

| rows | `numpy.take` | `table[ids]` | into a buffer | `ranges` | `take_async().result()` |
|---|---|---|---|---|---|
| 1 | 0.32 | 0.39 | 0.43 | 0.59 | 13.7 |
| 16 | 0.51 | 0.77 | 0.76 | 1.03 | 12.8 |
| 256 | 1.8 | 4.6 | 4.8 | 6.5 | 24 |
| 4,096 | 21 | 83 | 77 | 100 | 91 |

Two mistakes. Importing `concurrent.futures` with the package brought in `logging`, whose fork hooks swallow Ctrl-C; an old test caught it, and it is now imported at the first started read.
And once a table has a method `take`, `numpy.take(table, ids)` calls it with `axis=None`, which means flattened values, not rows. So `take` has NumPy's meaning whenever it is given `axis` or `mode`.
