# A program that ended soon after pyarrow had read a region never exited

**Found by.** Independent testing of the Python package.

**How it showed.** With `read_table(..., filesystem=files)` in a script's last line, 28 of 30 runs hung after printing their result, under Python 3.13 and pyarrow 24.

**Cause.** One of pyarrow's threads drops the file and its buffers after the read has returned, and needs the GIL for that. Python parks a thread that asks for it during its end, and pyarrow waits for that thread in `exit`.
Any file that is written in Python has this window: 12 of 40 runs hung on fsspec's local filesystem. A region's close lets go of the GIL for a commit to etcd, which made it far wider.

**Fix.** If pyarrow is loaded, an `atexit` hook waits up to 0.5 s for the filesystem's open files to go, and for as long as any thread is closing a handle. None of 160 runs hung.
Waiting for the files alone left 102 of 160 hung: a weak reference dies before the slow close begins.

**Test.** `test_a_program_ends_only_when_other_threads_have_let_go`, in tests/python/test_fsspec.py. Both cases fail without the hook.

**Cost.** Such a program ends 20 ms later, or 0.5 s if it keeps a file open. A thread of pyarrow's that is held up for longer than that still meets pyarrow's own window.

**Missed at first.** Independent testing found that a `fairfetch.File` that no filesystem had opened still hung 4 of 25 runs. Every `File` now counts: `hold_a_plain_file`, in the same test.
