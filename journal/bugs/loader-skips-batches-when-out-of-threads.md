# A loader dropped batches while no thread could start

**Found by.** Independent testing of the Python package.

**How it showed.** An epoch of `NeighborLoader` gave 700 of 1,000 seeds, with no error.

**Cause.** `submit` queues its work before it starts a thread. When that raised, the caller did the work itself, and the queued copy later took a
batch and threw it away.

**Fix.** Whoever comes first claims the work, and the other waits for its result. The filesystem's timer also does without its thread.

**Test.** `test_no_item_is_lost_while_no_thread_can_start`, in tests/python/test_staging.py. It fails with the package of c4b46dc.

**Cost.** A lock and a future for each batch.
