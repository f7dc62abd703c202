# A pickled deep copy went with the process that had attached

**Found by.** Review of the code, as a lead. A test then showed it.

**How it showed.** A process attached, pickled a deep copy of a table, and closed its job or was killed. A worker that had joined the job, and
opened the pickle later, got "the region has been deleted".

**Cause.** [The earlier fix](deep-copy-sent-to-a-worker-is-gone.md) prolonged a copy to the end of the job only when a worker pickled it. The process that had attached
just kept it open, as though the job ended with that process.

**Fix.** The first pickle of a copy prolongs it, in any process. The list of sent copies is gone.

**Test.** `test_a_deep_copy_outlasts_the_process_that_attached`, in tests/python/test_lifetimes.py. Both cases fail without the fix.

**Cost.** That first pickle takes a commit, and raises if no controller can be reached. The copy's room is freed up to about a second after the job ends.
