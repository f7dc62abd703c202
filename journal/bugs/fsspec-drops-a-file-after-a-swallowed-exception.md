# A file that was closed after a swallowed exception was silently dropped

**Found by.** Independent testing of the fix for writers that fail.

**How it showed.** A `contextmanager` function caught its block's exception, and then closed its file. So did an `ExitStack` with a `suppress` in it. Nothing was raised, and nothing was stored.

**Cause.** Python counts an exception as being handled until `__exit__` returns, so `close` took both for failed blocks.

**Fix.** The search for a failed block stops at a generator that no longer handles an exception, and at a stack that has suppressed its own.

**Test.** `test_a_close_publishes_once_the_blocks_exception_is_swallowed`, in tests/python/test_fsspec_closing.py.

**Cost.** None. A manager that closes its file first and swallows the exception afterwards [gets it again from `close`](fsspec-decides-before-the-manager.md).
