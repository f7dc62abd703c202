# A deep copy of a table was deleted on its way to a worker

**Found by.** Independent testing of the fixes to the clients, before they were released.

**How it showed.** `queue.put(copy.deepcopy(table))`, or such an argument of a `Process`, gave the worker "the region was deleted".

**Cause.** [The copy](checkpoints-lack-the-weights.md) is a private region, which goes when its creator drops it, and multiprocessing drops what it
has sent.

**Fix.** A copy that has been pickled stays until its job closes. **A forked worker still loses a copy that its parent drops**, with that error.
Keeping every copy that is alive at a fork would leak one for each epoch of a loader with workers. The next thing to try is counting a private
region's holders across processes. The same testing saw that closing an unpickled `Job` closed every unpickled table: only the job that attached does
that now.

**Test.** `test_a_deep_copy_lasts_until_its_pickle_is_opened` in tests/python/test_lifetimes.py, and the expected failure
`test_a_deep_copy_lasts_for_a_forked_worker`. The reproduction was seen to fail by spawn and queue without the fix.

**Cost.** A pickled copy keeps its room until the job closes.
