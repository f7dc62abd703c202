# fsspec published files that their programs had given up

**Found by.** Independent testing of fsspec.

**How it showed.** Half of a file replaced the whole one when it was never closed, and when a block raised within a wrapper's. A transaction in which one block's error was caught published a part of its files.

**Cause.** Every `close` committed, and finalizers and wrappers call it. `commit` raised for a discarded file.

**Fix.** A finalizer discards and warns. A `close` does nothing if a wrapper calls it as it is collected, and waits for the block's end while an exception is under way. A wrapper's own failed block discards. A transaction skips discarded files, and loads all before it seals any. Putting off every close within a block was rejected, since a program may close a file there and then move it.

**Test.** tests/python/test_fsspec_closing.py.

**Cost.** A program that never closed its files must now do so. A transaction needs room for all its new versions at once.
