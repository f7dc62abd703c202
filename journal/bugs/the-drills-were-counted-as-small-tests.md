# The drills were counted as small tests

**Found by.** Running the fault tests under the thread sanitizer, four at a time on eight cores that other work used too.

**How it showed.** `FaultDrill.NoAnswerIsWrongAndNoWriteIsLost` took 370 s to recover from its first fault, as servers were suspected in turn. With all 32 cores to choose from, the whole test takes 38 s.

**Cause.** Under that sanitizer the drill keeps 13 to 16 cores busy. CTest allowed two for it, and started the other drills beside it, since they are next in its list.

**Fix.** In that build each fault test counts as eight tests. Its limits, timing, workload and seed are unchanged.

**Not mended.** A cluster with far too few cores for its load still does not come to rest.

**Cost.** The sanitized stage takes about half a minute longer.
