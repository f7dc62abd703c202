# A change of user and then of group aborted

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** A program that kept its capabilities across `setresuid`, as `setpriv` does, aborted in `setresgid`.

**Cause.** The C library repeats such a call in every thread, and aborts if the results differ. `capset` had reached only the caller, and not the
evictor.

**Fix.** Each such call first compares the caller's ids, and its two capabilities that matter, with the evictor's. If they differ, the process's
memory becomes local and the evictor ends.

**Test.** The case `own_rights` of tests/python/test_same_result.py. It failed with the programs of c4b46dc.

**Cost.** Such a process is local until it runs another program. A plain `setuid` still pages.

**Not chosen.** Repeating `capset` and `prctl` in the evictor would keep the memory far, but misses direct calls, and is wrong when the thread that
made them is not the one that changes user. The evictor therefore still keeps capabilities that the program drops.
