# Ending a program while pyarrow still reads

**The problem.** pyarrow's threads go on after a call has returned: they read ahead, and let go of files. Both need the GIL. Python stops a thread that asks for it during its end, and pyarrow then waits for that thread for ever.
[The first fix](bugs/pyarrow-hangs-at-exit.md) guessed when they had finished, from a set of open files, a count of closes under way and half a second. `dataset.head(5)` on a slow link
[outlasted that](bugs/pyarrow-hangs-at-exit-while-it-reads-ahead.md), and the set needed every `File` to have a hash, which a dataclass lacks.

**The rule.** Ask Arrow. Once a `File` has been made, the program's end makes new reads fail, and waits until neither of Arrow's two thread pools has a task. pyarrow has no call for that, so ctypes calls
`ThreadPool::GetNumTasks`. If a release lacks those symbols, nothing waits, and the tests will say so.

- The counts are read with the GIL held, and twice over. Each pool hands tasks to the other, so a task could otherwise move between two looks.
- The wait comes after all `atexit` handlers, since one that was registered earlier runs later, and may use pyarrow. It runs when `atexit` drops its handlers' arguments.
- A daemon thread can keep the pools busy for ever. Only if the program has one, the wait ends 2 s after the last of our reads. pyarrow is then no worse off than without us.

| option | why not |
|---|---|
| `ThreadPool::WaitForIdle` | It worked in a first trial, but can't be interrupted or bounded, so a daemon thread's work could hold up the end for ever. |
| `ThreadPool::Shutdown` | Not tried. It needs no polling, but would take pyarrow's threads from the program's finalizers. |
| A longer timer | Any link can be slower. |

**Numbers.** With pyarrow 24 and Python 3.13, on a link of 2 Gb/s and a busy machine, each of these programs exited cleanly in 24 runs of 24: `read_table` through the filesystem, through a `File` and through pandas, `head(5)`,
`head(5)` before `SystemExit`, a batch iterator left unfinished, eight daemon threads in `cat_file`, and one in `read_table`.

**Tests.** `test_a_program_may_end_while_pyarrow_reads_ahead`, in tests/python/test_fsspec.py, hung with the earlier package in 5 runs of 6: pyarrow's threads race for the file, and one order leaves nothing to read ahead.
Its first two forms passed there, and so tested nothing. pyarrow had merged the small file's reads into one, and then, with row groups of a single batch, `head` returned only after the last read.
`test_a_subclass_needs_no_hash`, in test_file.py, failed with `TypeError`.

## What testing found

Thirteen more programs ended while something still read, five times each on a link of 2 Gb/s: CSV streams, CSV and IPC datasets, unfinished readers, a closed job, a thread, a fork, and DuckDB on a dataset and on a URL. All 65 runs ended with 0.
