# A compressed file from `fsspec.open(...).open()` was never stored

**Found by.** Independent testing of fsspec.

**How it showed.** `close` returned, the name kept its old version, and a warning said that the file was never closed.

**Cause.** fsspec put its own compressor over the file, and a compressor doesn't close what is below it. Dropped files had been published until then.

**Fix.** Each codec in fsspec's table is wrapped, so that a compressor over one of these files closes or discards it. Other files get the codec's own result. Publishing after a write from a compressor's `close` was rejected, since a wrapper that is merely collected makes the same calls.

**Test.** `test_a_compressed_file_of_fsspecs_own_making_appears_when_it_is_closed`, in tests/python/test_fsspec_closing.py.

**Cost.** None.
