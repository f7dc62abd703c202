# A deep copy of a table was deleted on its way to a worker

**Found by.** Independent testing of the fixes to the clients, before they were released.

**How it showed.** `queue.put(copy.deepcopy(table))`, or such an argument of a `Process`, gave the worker "the region was deleted".

**Cause.** [The copy](checkpoints-lack-the-weights.md) is a private region, which goes when its creator drops it, and multiprocessing drops what it
has sent.

**Fix.** A copy that has been pickled stays until its job closes. The same testing saw that closing an unpickled `Job` closed every unpickled table: only the job that attached does
that now.

**Two more ways to lose one.** A forked worker lost a copy that its parent dropped. And a copy that a worker made and sent back went when the worker ended, which
independent testing of the library found. Both need the region to outlast its creator, so a private region now has a lifetime in the catalog, which `ff_prolong` raises: while any
process or heir has it open, or to the end of its job. The roll has a lock for each, so that holds across restarts of the agent. Each verdict names the lifetime that has
ended, and the catalog ignores one that is too short. A late one thus does no harm.

**Passed over.** Keeping every copy that is alive at a fork would leak one for each epoch of a loader. A pipe to each child needs Python code in the parent's fork hook, which loses
a Ctrl-C, and does nothing for a worker's copy.

**Test.** The three `test_a_deep_copy_` tests on pickles and workers in tests/python/test_lifetimes.py, one of which was an expected failure, and
`JobLivesTest.AProlongedRegionGoesWithItsLastHolderOrWithItsJob`.

**Cost.** A pickled copy keeps its room until the job closes. Each copy takes one more commit. One that its creator does not close last goes about a second later, and if the roll
is deleted meanwhile, only by `region delete --id`.
