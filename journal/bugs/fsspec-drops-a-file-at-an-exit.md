# `sys.exit(0)` within a file's block dropped it without a word

**Found by.** Independent testing of fsspec, as a lead.

**How it showed.** A program that wrote a whole file and called `sys.exit(0)` inside its `with` block ended well, and the file never appeared. Closing a generator that held such a block did the same. No part was ever published.

**Cause.** Both end the block by an exception, which drops the file as promised. But Python reports neither exception.

**Fix.** The file is still dropped, since nothing tells a finished one from a part: a handler of SIGTERM exits in the same way, and an abandoned generator is closed in the same way. It now warns, as one that is never closed does.
Raising was rejected, since a caller's `except OSError` would then cancel the exit.

**Test.** `test_one_that_ends_by_an_unreported_exception_says_so`, which failed before the change.

**Cost.** None.
