# A program hangs at exit while pyarrow still reads ahead

**Found by** independent testing of the fix for pyarrow's hang at exit.

**How it showed.** A program that ended with `dataset.head(5)` over 64 MB at 0.2 Gb/s never exited, in 7 runs of 7, and in none of 12 without a limit on the link. pyarrow also hangs so over fsspec's local filesystem.

**Cause.** The wait in `_exit_wait.py` ends after 0.5 s. It counts frees that are under way, but not reads. Python then parks a thread that pyarrow's pool waits for.

**Open.** No fix has been tried, and it has no test.

**Since then** a program's end [waits for Arrow's threads](../ending-beside-pyarrow.md).
