# A writer that was dropped replaced a whole fsspec file with half of one

**Found by.** Independent testing of fsspec.

**How it showed.** A loop that raised left its `ParquetWriter` unclosed, and a well-formed file of three batches replaced one of ten. Under Python 3.15 a failed `async with` did the same.

**Cause.** A finalizer's `close` counted as the program's, unless a failed block had held that writer. And a failed exit was known by a list of the instructions that an `await` has, to which 3.15 adds two.

**Fix.** [The rule](../when-an-fsspec-file-is-finished.md): no finalizer finishes a file that it didn't open, in Python or in Arrow's C++. That deleted the bookkeeping of held writers. An exit now lasts from its call to the branch on its result, which deleted the list. The first file of a process tries both kinds of block, and writing is refused under a Python where they don't show.

**Caused by the fix.** Archives through `zip://` were no longer stored (`test_an_archive_is_stored`), and the trial of the blocks kept its callers' variables alive. Both are mended. Some wrappers still publish a part: `test_a_wrapper_that_was_given_up_replaces_nothing` is expected to fail.

**Test.** `test_a_writer_that_is_dropped_replaces_nothing` and the three after it. One test required a finalizer to store its file, and now closes its writer.

**Cost.** A program that leaves a `ParquetWriter` to the collector gets a warning and no file. Each `close` walks the native stack.
